package transport

import "context"

// GetRequestID returns the ID that WithRequestID set, or "".
func GetRequestID(ctx context.Context) string {
	requestID, _ := ctx.Value(requestIDKey{}).(string)
	return requestID
}
