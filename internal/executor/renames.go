package executor

// recordRenames starts the rename record of an instance whose path rules can leave out a moved file. hasGap is that of snapshot.Mount.RecordRenames.
func (i *instance) recordRenames(hasGap bool) {
	rules := i.record.GetWorkspace().GetRules()
	if !i.record.GetReadOnly() && len(rules.GetExclude())+len(rules.GetRegenerable())+len(rules.GetRegenerableIfIgnored()) > 0 {
		i.snapshot.RecordRenames(hasGap)
	}
}
