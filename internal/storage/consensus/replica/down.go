package replica

// ListDownMembers returns the IDs of the members that have not answered this leader within the election timeout.
// A follower returns none, and so does a leader that has not heard from a majority, as just after its election.
func (r *Replica) ListDownMembers() (ids []uint64) {
	members := r.known.GetConfiguration().GetMembership().GetMembers()
	for _, member := range members {
		if r.isLeader && !r.isActive(member.GetId()) {
			ids = append(ids, member.GetId())
		}
	}
	if 2*len(ids) >= len(members) {
		return nil
	}
	return ids
}
