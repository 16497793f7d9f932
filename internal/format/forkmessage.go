package format

// ForkMessage is the format of the message of a fork's generation 1: the name of its source, and that one's generation.
const ForkMessage = "fork of %s at generation %d"
