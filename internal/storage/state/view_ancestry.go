package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// maxListedOrigins bounds the size of a DeclareOriginsResponse.
const maxListedOrigins = 10_000

// A relative is a node of an ancestryGraph.
type relative struct {
	*pb.AncestryRecord
	id []byte
	// workspace is nil once its record is erased.
	workspace *pb.WorkspaceRecord
	children  []*relative
	// isRemote is set for the record of another cell's workspace.
	isRemote bool
	// hasRecord is false for a parent whose record this cell lacks.
	hasRecord bool
}

func (r *relative) getName() string {
	return cmp.Or(r.workspace.GetName(), r.Name, id.Workspace(r.id).String())
}

// An ancestryGraph has every AncestryRecord and every parent of one, by workspace ID.
type ancestryGraph map[string]*relative

type relativeSet map[*relative]bool

func (v *View) readAncestryGraph() (ancestryGraph, error) {
	if err := requireVersion4(v.getGlobal()); err != nil {
		return nil, err
	}
	if v.getGlobal().IsMigratingAncestry {
		return nil, apierror.New(apierror.Busy, "storage is still recording the ancestry of the workspaces that predate format version 4")
	} else if v.getGlobal().IsMigratingForks {
		return nil, apierror.New(apierror.Busy, "storage is still recording the merges of the forks that predate format version 5")
	}
	graph, cell := ancestryGraph{}, int(v.getCellRecord().GetIndex())
	for workspaceID, value := range v.scan(makeKey(tableAncestry), nil) {
		graph.setRecord(workspaceID, decodeRecord[pb.AncestryRecord](value))
		graph[string(workspaceID)].isRemote = id.GetCell(workspaceID) != cell
	}
	for workspaceID, value := range v.scan(makeKey(tableWorkspace), nil) {
		if node := graph[string(workspaceID)]; node != nil {
			node.workspace = decodeRecord[pb.WorkspaceRecord](value)
		}
	}
	return graph, nil
}

func (g ancestryGraph) setRecord(workspaceID []byte, record *pb.AncestryRecord) {
	child := g.getOrAdd(workspaceID)
	child.AncestryRecord, child.hasRecord = record, true
	for _, reference := range child.Parents {
		parent := g.getOrAdd(reference.WorkspaceId)
		parent.children = append(parent.children, child)
	}
}

func (g ancestryGraph) getOrAdd(workspaceID []byte) *relative {
	if g[string(workspaceID)] == nil {
		g[string(workspaceID)] = &relative{AncestryRecord: &pb.AncestryRecord{UnknownBeforeIndex: legacyUnknownIndex}, id: bytes.Clone(workspaceID)}
	}
	return g[string(workspaceID)]
}

// selectNodes returns the nodes that isSelected accepts, by ID.
func (g ancestryGraph) selectNodes(isSelected func(*relative) bool) (nodes []*relative) {
	for _, node := range g {
		if isSelected(node) {
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, func(a, b *relative) int { return bytes.Compare(a.id, b.id) })
	return nodes
}

// findReachable returns the transitive closure of nodes under listNext.
func findReachable(nodes []*relative, listNext func(*relative) []*relative) relativeSet {
	isReached := relativeSet{}
	for pending := slices.Clone(nodes); len(pending) > 0; pending = pending[1:] {
		if node := pending[0]; !isReached[node] {
			isReached[node], pending = true, append(pending, listNext(node)...)
		}
	}
	return isReached
}

// findDescendants includes nodes.
func findDescendants(nodes ...*relative) relativeSet {
	return findReachable(nodes, func(node *relative) []*relative { return node.children })
}

// findAncestors includes nodes.
func (g ancestryGraph) findAncestors(nodes ...*relative) relativeSet {
	return findReachable(nodes, func(node *relative) (parents []*relative) {
		for _, parent := range node.Parents {
			parents = append(parents, g[string(parent.WorkspaceId)])
		}
		return parents
	})
}

// PlanOrigins returns the commands that declare the requested origins, and the suggested one of each other workspace whose origin is unknown.
func (v *View) PlanOrigins(request *pb.DeclareOriginsRequest) (commands []*pb.DeclareOrigins, _ *pb.DeclareOriginsResponse, err error) {
	defer catchFailure(&err)
	graph, err := v.readAncestryGraph()
	if err != nil {
		return nil, nil, err
	}
	v.addErasedWorkspaces(graph, request.GetOrigins())
	index, parents := newOriginIndex(graph), map[*relative][]*pb.Parent{}
	addParent := func(child *relative, parent *pb.Parent) bool {
		isAcyclic := !graph.findAncestors(graph[string(parent.WorkspaceId)])[child]
		if isAcyclic {
			child.Parents, parents[child] = append(child.Parents, parent), append(parents[child], parent)
		}
		return isAcyclic
	}
	for _, origin := range request.GetOrigins() {
		child, err := index.findNode(origin.GetWorkspace())
		if err != nil {
			return nil, nil, err
		}
		if origin.GetSource() == "" {
			parents[child] = slices.Clip(parents[child])
			continue
		}
		source, err := index.findNode(origin.GetSource())
		if err != nil {
			return nil, nil, err
		}
		if !addParent(child, &pb.Parent{WorkspaceId: source.id, Generation: max(origin.GetGeneration(), 1), HasUploads: true}) {
			return nil, nil, apierror.New(apierror.InvalidArgument, "workspace %q cannot be a fork of %q, which descends from it", origin.Workspace, origin.Source)
		}
	}
	response := &pb.DeclareOriginsResponse{}
	var declarations []*pb.OriginDeclaration
	isOpen := func(node *relative) bool {
		_, isNamed := parents[node]
		return isNamed || node.UnknownBeforeIndex > 0 || node.IsUnrecorded
	}
	for _, child := range graph.selectNodes(isOpen) {
		if _, isNamed := parents[child]; !isNamed {
			for _, parent := range v.suggestParents(index, child) {
				addParent(child, parent)
			}
		}
		declarations = append(declarations, &pb.OriginDeclaration{WorkspaceId: child.id, Parents: parents[child]})
		response.Origins = append(response.Origins, graph.describeOrigin(child, parents[child])...)
	}
	slices.SortStableFunc(response.Origins, func(a, b *pb.NamedOrigin) int {
		return cmp.Or(cmp.Compare(min(b.Generation, 1), min(a.Generation, 1)), cmp.Compare(a.Workspace, b.Workspace))
	})
	response.Origins, response.WorkspaceCount = response.Origins[:min(len(response.Origins), maxListedOrigins)], int64(len(declarations))
	for batch := range slices.Chunk(declarations, tickBudget) {
		commands = append(commands, &pb.DeclareOrigins{Origins: batch})
	}
	return commands, response, nil
}

// addErasedWorkspaces adds the workspaces that were erased without an AncestryRecord, if they were purged or are the source in one of origins.
func (v *View) addErasedWorkspaces(graph ancestryGraph, origins []*pb.NamedOrigin) {
	isSource := map[string]bool{}
	for _, origin := range origins {
		isSource[origin.GetSource()] = true
	}
	for workspaceID, value := range v.scan(makeKey(tableTombstone), nil) {
		name := decodeRecord[pb.WorkspaceRecord](value).Name
		if graph[string(workspaceID)] != nil || isSource[name] {
			graph.getOrAdd(workspaceID).Name = name
		}
	}
	for workspaceID, value := range v.scan(makeKey(tablePurge), nil) {
		if name := decodeRecord[pb.PurgeRecord](value).Name; name != "" && !bytes.Equal(workspaceID, hashName(name)) {
			graph.getOrAdd(workspaceID).Name = name
		}
	}
}

func (g ancestryGraph) describeOrigin(child *relative, parents []*pb.Parent) (origins []*pb.NamedOrigin) {
	for _, parent := range parents {
		if parent.Generation != allGenerations {
			origins = append(origins, &pb.NamedOrigin{Workspace: child.getName(), Source: g[string(parent.WorkspaceId)].getName(), Generation: parent.Generation})
		}
	}
	if len(origins) == 0 {
		return []*pb.NamedOrigin{{Workspace: child.getName()}}
	}
	return origins
}

// An originIndex finds the nodes of a graph by name or hexadecimal ID, and by id.HashOrigin.
type originIndex struct {
	byName map[string][]*relative
	byHash map[uint64]*relative
}

func newOriginIndex(graph ancestryGraph) originIndex {
	index := originIndex{map[string][]*relative{}, map[uint64]*relative{}}
	for _, node := range graph.selectNodes(func(*relative) bool { return true }) {
		index.byName[node.getName()] = append(index.byName[node.getName()], node)
		index.byName[id.Workspace(node.id).String()] = []*relative{node}
		index.byHash[id.HashOrigin(node.id)] = node
	}
	return index
}

// findNode prefers the live workspace of that name, and then the subject of a purge of the unknown name.
func (index originIndex) findNode(name string) (*relative, error) {
	nodes := index.byName[name]
	for _, node := range nodes {
		if len(nodes) == 1 || node.workspace != nil && node.workspace.Status == statusLive {
			return node, nil
		}
	}
	if purgedName := index.byName[id.Workspace(hashName(name)).String()]; purgedName != nil {
		return purgedName[0], nil
	}
	if len(nodes) == 0 {
		return nil, apierror.New(apierror.NotFound, "no workspace has the name or ID %.200q", name)
	}
	return nil, apierror.New(apierror.InvalidArgument, "%d deleted workspaces have the name %q: pass an ID, such as %x", len(nodes), name, nodes[0].id)
}

// suggestParents reads what earlier releases wrote in the ID of a commit to a fork, and in the message of a fork. Neither is proof.
func (v *View) suggestParents(index originIndex, child *relative) (parents []*pb.Parent) {
	sourceHash, uploadSourceHash, generation := id.ParseOrigin(id.Workspace(child.id))
	if source := index.byHash[sourceHash]; source != nil {
		return []*pb.Parent{{WorkspaceId: source.id, Generation: generation, HasUploads: true}}
	}
	if source := index.byHash[uploadSourceHash]; source != nil {
		return []*pb.Parent{{WorkspaceId: source.id, Generation: allGenerations, HasUploads: true}}
	}
	first, name := v.getGeneration(&pb.WorkspaceRecord{Id: child.id}, 1).GetInfo(), ""
	if _, err := fmt.Sscanf(first.GetMessage(), format.ForkMessage, &name, &generation); err != nil {
		return nil
	}
	for _, source := range index.byName[name] {
		copied := v.getGeneration(&pb.WorkspaceRecord{Id: source.id}, generation)
		if source.CreatedIndex < child.UnknownBeforeIndex && (copied == nil || bytes.Equal(copied.Info.Digest, first.Digest)) {
			parents = append(parents, &pb.Parent{WorkspaceId: source.id, Generation: generation})
		}
	}
	return parents[:min(len(parents), maxParentCount/2)]
}
