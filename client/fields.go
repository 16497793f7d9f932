package client

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/protoschema"
	"github.com/quillfern/snapws/proto/pb"
)

// checkFields fails if the server would ignore a field of request that is not a hint. It calls the server only for a field that some release lacks.
func (c *Client) checkFields(ctx context.Context, request proto.Message) error {
	oldestVersion := format.OldestStateVersion
	if c.isGateway {
		oldestVersion = format.StateVersion4
	}
	names := slices.DeleteFunc(protoschema.ListIgnoredFields(request, oldestVersion), func(name string) bool {
		_, isKnown := c.knownFields.Load(name)
		return isKnown
	})
	if len(names) == 0 {
		return nil
	}
	unknownNames, err := sendCall(ctx, c, ErrUnavailable, func(ctx context.Context, check *pb.CheckFieldsRequest) ([]string, error) {
		response, err := c.service.CheckFields(ctx, check)
		if code := connect.CodeOf(err); code != connect.CodeUnimplemented && code != connect.CodePermissionDenied {
			return response.GetUnknownNames(), err
		}
		version, err := c.queryRelease(ctx)
		return protoschema.ListIgnoredFields(request, version), err
	}, &pb.CheckFieldsRequest{Names: names})
	if err != nil {
		return err
	} else if len(unknownNames) > 0 {
		return newError(ErrInvalidArgument, "%s is too old to know %s, and nothing was changed: upgrade it", c.server, strings.Join(unknownNames, ", "))
	}
	for _, name := range names {
		c.knownFields.Store(name, true)
	}
	return nil
}

// queryRelease returns the format version of a server that does not answer CheckFields. Version 4 has BeginCommit, which rejects an empty request.
func (c *Client) queryRelease(ctx context.Context) (format.StateVersion, error) {
	if c.isGateway {
		return format.StateVersion4, nil
	}
	_, err := c.service.BeginCommit(ctx, &pb.CommitRequest{})
	switch code := connect.CodeOf(err); {
	case code == connect.CodeUnimplemented || code == connect.CodePermissionDenied && strings.Contains(err.Error(), "is not among its calls"):
		return format.StateVersion3, nil // The second is how its mount sockets answer.
	case code == connect.CodeInvalidArgument || code == connect.CodePermissionDenied:
		return format.StateVersion4, nil
	}
	return format.StateVersion3, err
}
