package replica

// These are for tests whose imports depend on this package.
var (
	ApplyChange = applyChange
	NewLayout   = newLayout
)
