package client

import (
	"context"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// Namespace is the part of a workspace's name before the first slash, with the cell that stores its workspaces.
type Namespace struct {
	Name string `json:"name"`
	Cell int    `json:"cell"`
}

func convertNamespace(namespace *pb.Namespace) Namespace {
	return Namespace{namespace.GetName(), int(namespace.GetCell())}
}

// NamespaceOptions configures CreateNamespace.
type NamespaceOptions struct {
	// Cell is nil for the one that has the fewest namespaces.
	Cell *int
}

// CreateNamespace assigns a namespace to a cell for good, before its first workspace does. It gives ErrAlreadyExists if it has another cell.
// A repeat is harmless.
func (c *Client) CreateNamespace(ctx context.Context, name string, options NamespaceOptions) (Namespace, error) {
	request := &pb.CreateNamespaceRequest{Name: name}
	if cell := options.Cell; cell != nil && (*cell < 0 || *cell >= id.MaxCellCount) {
		return Namespace{}, newError(ErrInvalidArgument, "the cell is %d, expected 0 to %d", *cell, id.MaxCellCount-1)
	} else if cell != nil {
		request.Cell = new(uint32(*cell))
	}
	namespace, err := mutate(ctx, c, c.service.CreateNamespace, request)
	return convertNamespace(namespace), err
}

// ListNamespaces returns the namespaces that have a cell, sorted by name.
func (c *Client) ListNamespaces(ctx context.Context) ([]Namespace, error) {
	namespaces := []Namespace{}
	for request := (&pb.ListNamespacesRequest{}); ; request.After = namespaces[len(namespaces)-1].Name {
		response, err := query(ctx, c, c.service.ListNamespaces, request)
		if err != nil {
			return nil, err
		}
		namespaces = append(namespaces, convertAll(response.GetNamespaces(), convertNamespace)...)
		if !response.GetMore() || len(response.GetNamespaces()) == 0 {
			return namespaces, nil
		}
	}
}
