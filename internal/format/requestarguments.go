package format

// MaxRequestArguments bounds the request_arguments that storage records with a request key.
const MaxRequestArguments = 256
