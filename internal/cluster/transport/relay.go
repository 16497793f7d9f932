package transport

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
)

const (
	// RelayPattern is the pattern under which NewRelay's handler is served.
	RelayPattern = "POST /relay/{member}/snapws.v1.StorageService/{method}"
	// senderHeader carries the identity.Subject for which a storage node relays a request.
	senderHeader = "Snapws-Sender"
)

// GetRelayURL returns the base URL at which the storage node at relayAddress passes calls on to the member with memberID.
func GetRelayURL(relayAddress string, memberID uint64) string {
	return "https://" + relayAddress + "/relay/" + strconv.FormatUint(memberID, 10)
}

// GetProcedure returns the procedure that request calls, on this node or through its relay.
func GetProcedure(request *http.Request) string {
	if rest, isRelayCall := strings.CutPrefix(request.URL.Path, "/relay/"); isRelayCall {
		_, procedure, _ := strings.Cut(rest, "/")
		return "/" + procedure
	}
	return request.URL.Path
}

// NewRelay returns a handler that passes a call on to the member that it names, in the name of its sender.
// findAddress must fail unless that member uses AcceptRelayed, because any other would act in the relay's name.
func NewRelay(client *http.Client, findAddress func(memberID uint64) (string, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		memberID, _ := strconv.ParseUint(request.PathValue("member"), 10, 64) // No member has ID 0.
		address, err := findAddress(memberID)
		if err != nil {
			WriteError(writer, request, err)
			return
		}
		sender, _ := json.Marshal(GetPeer(request.Context())) // Strings can be encoded.
		proxy := httputil.ReverseProxy{
			Transport: client.Transport,
			Rewrite: func(r *httputil.ProxyRequest) {
				r.Out.URL.Scheme, r.Out.URL.Host, r.Out.URL.Path = "https", address, "/snapws.v1.StorageService/"+request.PathValue("method")
				r.Out.Host, r.Out.URL.RawPath = "", ""
				r.Out.Header.Set(senderHeader, string(sender))
			},
			// An error with a code tells the sender that the member received nothing (I5).
			ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
				if errors.Is(err, ErrNotConnected) {
					WriteError(writer, request, apierror.New(apierror.Unavailable, "relay to %s: %w", address, err))
				} else {
					http.Error(writer, err.Error(), http.StatusBadGateway)
				}
			},
		}
		proxy.ServeHTTP(writer, request)
	})
}

// AcceptRelayed makes GetPeer return the sender of a relayed request. Only a storage node can name a sender.
func AcceptRelayed(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if encoded := request.Header.Get(senderHeader); encoded != "" {
			var sender identity.Subject
			if peer := GetPeer(request.Context()); peer.Role != identity.Storage || json.Unmarshal([]byte(encoded), &sender) != nil {
				WriteError(writer, request, apierror.New(apierror.PermissionDenied, "%s %q may not send %s: %s", peer.Role, peer.Name, senderHeader, encoded))
				return
			}
			// The relay's priority is not the sender's. With it, an overloaded leader would attract relayed traffic.
			request.Context().Value(connectionKey{}).(*admittedConnection).listener.waitForReadSlot()
			request = request.WithContext(context.WithValue(request.Context(), peerKey{}, sender))
		}
		next.ServeHTTP(writer, request)
	})
}

var errorWriter = connect.NewErrorWriter()

// WriteError answers a request with err and its code, outside a Connect handler.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = errorWriter.Write(writer, request, apierror.ToConnect(err)) // The client is gone if this fails.
}

// IsRelayed reports whether request names another sender than its peer.
func IsRelayed(request *http.Request) bool { return request.Header.Get(senderHeader) != "" }
