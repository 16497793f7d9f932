package format

// MaxRuleGlobs bounds the globs of one kind of path rule. An executor cannot mount a workspace that has more.
const MaxRuleGlobs = 256
