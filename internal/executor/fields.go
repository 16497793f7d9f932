package executor

import (
	"context"

	"github.com/quillfern/snapws/internal/protoschema"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *service) CheckFields(_ context.Context, request *pb.CheckFieldsRequest) (*pb.CheckFieldsResponse, error) {
	return protoschema.CheckFields(request), nil
}
