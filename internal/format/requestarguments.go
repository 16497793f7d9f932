package format

// MaxRequestArguments bounds the request_arguments that storage records with a request key.
const MaxRequestArguments = 256

// MaxSkippedReportBytes bounds the encoding of a pb.SkippedReport that storage records.
const MaxSkippedReportBytes = 16 << 10
