package storage

import (
	"cmp"
	"context"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// An operator declares what a purge needs and the state lacks. Each call can be repeated.

// prepareDeclaration authorizes the caller, and makes the next read of the state linearizable.
func (s *service) prepareDeclaration(ctx context.Context, feature string) error {
	if err := cmp.Or(checkAdministrator(ctx), s.checkLeader()); err != nil {
		return err
	}
	if err := s.replica.client.RequireVersion(ctx, format.StateVersion4, feature); err != nil {
		return err
	}
	return s.replica.waitForRead(ctx, 0)
}

func (s *service) SubmitOrigins(ctx context.Context, request *pb.DeclareOriginsRequest) (response *pb.DeclareOriginsResponse, _ error) {
	if err := s.prepareDeclaration(ctx, "declaring origins"); err != nil {
		return nil, err
	}
	batches, err := queryState(s.replica, func(view *state.View) (batches []*pb.DeclareOrigins, err error) {
		batches, response, err = view.PlanOrigins(request)
		return batches, err
	})
	if err != nil || !request.GetConfirm() {
		return response, err
	}
	for _, batch := range batches {
		if _, err := s.replica.Submit(ctx, &pb.Command{Operation: &pb.Command_DeclareOrigins{DeclareOrigins: batch}}); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (s *service) SubmitExecutors(ctx context.Context, request *pb.ConfirmExecutors) (*pb.ConfirmExecutorsResponse, error) {
	if err := s.prepareDeclaration(ctx, "confirming executors"); err != nil {
		return nil, err
	}
	_, err := s.replica.Submit(ctx, &pb.Command{Operation: &pb.Command_ConfirmExecutors{ConfirmExecutors: request}})
	return &pb.ConfirmExecutorsResponse{}, err
}

func (s *service) DiscardLost(ctx context.Context, _ *pb.DiscardLostRequest) (*pb.DiscardLostResponse, error) {
	if err := s.prepareDeclaration(ctx, "discarding lost generations"); err != nil {
		return nil, err
	}
	purge, err := queryState(s.replica, (*state.View).PlanLostHistoryPurge)
	if purge != nil {
		_, err = s.replica.Submit(ctx, &pb.Command{Operation: &pb.Command_PurgeWorkspace{PurgeWorkspace: purge}})
	}
	return &pb.DiscardLostResponse{}, err
}
