package executor

import (
	"bytes"
	"context"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/proto/pb"
)

// streamAuthorizer is authorizeMountSocket for streaming calls.
type streamAuthorizer struct{ connect.UnaryInterceptorFunc }

func (streamAuthorizer) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		if socket, ok := ctx.Value(mountSocketKey{}).(*mountSocket); ok {
			connection = authorizedStream{connection, func(message any) error { return socket.authorize(ctx, message) }}
		}
		return next(ctx, connection)
	}
}

type authorizedStream struct {
	connect.StreamingHandlerConn
	authorize func(message any) error
}

func (s authorizedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	return s.authorize(message)
}

// checkWorkspaceName is checkWorkspace for a call whose handler applies Scope.CheckWorkspace, which saves a round trip.
func (k *mountSocket) checkWorkspaceName(name string) error {
	if name != k.record.GetWorkspace().GetName() {
		return newScopeError("%q is another workspace", name)
	}
	return nil
}

// checkWorkspaceID refuses a call if the name of the mount's workspace now means another one.
func (k *mountSocket) checkWorkspaceID(workspace *pb.WorkspaceInfo) error {
	if !bytes.Equal(workspace.GetId(), k.record.GetWorkspace().GetId()) {
		return newScopeError("%q is another workspace", workspace.GetName())
	}
	return nil
}
