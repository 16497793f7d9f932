package access

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/apierror"
)

// unsavedUploadMinutes is how long storage keeps uploaded content that no commit names. No quota counts that content.
const unsavedUploadMinutes = 10

// Limits bounds what one token uses of one process. A call beyond them is rejected, and never queued.
type Limits struct {
	// CallCount bounds the running calls, except those that StreamCount bounds, which never end by themselves.
	CallCount, StreamCount int
	// CallsPerSecond is also the size of a burst.
	CallsPerSecond int
	// UploadBytes bounds the running uploads, each at the larger of its received and its unpacked size, and what the unsaved ones left in storage.
	UploadBytes int64
}

// DefaultLimits admit the traffic of a busy back end.
var DefaultLimits = Limits{CallCount: 128, StreamCount: 128, CallsPerSecond: 5000, UploadBytes: 10e9}

func (l Limits) validate() error {
	if l.CallCount < 1 || l.StreamCount < 1 || l.CallsPerSecond < 1 || l.UploadBytes < 1 {
		return apierror.New(apierror.Usage, "--token-max-calls is %d, --token-max-streams %d, --token-call-rate %d and --token-max-upload %d, expected 1 or more",
			l.CallCount, l.StreamCount, l.CallsPerSecond, l.UploadBytes)
	}
	return nil
}

// limiter has an entry for each token that has had a running call since the last pruning.
type limiter struct {
	limits Limits
	mutex  sync.Mutex
	usages map[[sha256.Size]byte]*tokenUsage
}

type tokenUsage struct {
	// The limiter's mutex guards both counts and unsavedBytes.
	callCount, streamCount int
	// unsavedBytes is the part of uploadBytes whose calls have ended, by their age in minutes.
	unsavedBytes [unsavedUploadMinutes + 1]int64
	rate         *rate.Limiter
	uploadBytes  atomic.Int64
}

// An admission is one call's share of a tokenUsage.
type admission struct {
	limiter     *limiter
	usage       *tokenUsage
	count       *int
	uploadBytes int64
}

// admitCall returns an admission that the caller releases.
func (l *limiter) admitCall(tokenID [sha256.Size]byte, isEndless bool) (*admission, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := l.usages[tokenID]
	if usage == nil {
		usage = &tokenUsage{rate: rate.NewLimiter(rate.Limit(l.limits.CallsPerSecond), l.limits.CallsPerSecond)}
		l.usages[tokenID] = usage
	}
	count, limit, kind := &usage.callCount, l.limits.CallCount, "calls"
	if isEndless {
		count, limit, kind = &usage.streamCount, l.limits.StreamCount, "watches and reservations"
	}
	if *count == limit {
		return nil, apierror.New(apierror.Busy, "the token has its limit of %d running %s", limit, kind)
	}
	if !usage.rate.Allow() {
		return nil, apierror.New(apierror.Busy, "the token exceeds its limit of %d calls per second", l.limits.CallsPerSecond)
	}
	*count++
	return &admission{limiter: l, usage: usage, count: count}, nil
}

// growUpload raises the size of the call's upload to byteCount, unless it is larger. It gives busy if a repeat can succeed later.
func (a *admission) growUpload(byteCount int64) error {
	limit, addedBytes := a.limiter.limits.UploadBytes, max(byteCount-a.uploadBytes, 0)
	a.uploadBytes += addedBytes
	if totalBytes := a.usage.uploadBytes.Add(addedBytes); a.uploadBytes > limit {
		return apierror.New(apierror.LimitExceeded, "the upload, with its files and paths unpacked, exceeds the token's limit of %d bytes", limit)
	} else if totalBytes > limit && addedBytes > 0 {
		return apierror.New(apierror.Busy, "the token's running uploads, and those that saved nothing in the last %d minutes, exceed their limit of %d bytes",
			unsavedUploadMinutes, limit)
	}
	return nil
}

// retainUpload makes byteCount count for unsavedUploadMinutes after the call's release. A merged file can make it exceed the call's upload.
func (a *admission) retainUpload(byteCount int64) {
	a.usage.uploadBytes.Add(byteCount)
	a.limiter.mutex.Lock()
	defer a.limiter.mutex.Unlock()
	a.usage.unsavedBytes[0] += byteCount
}

func (a *admission) release() {
	a.usage.uploadBytes.Add(-a.uploadBytes)
	a.limiter.mutex.Lock()
	defer a.limiter.mutex.Unlock()
	*a.count--
}

// pruneUsages is called once a minute. It expires the oldest unsaved uploads, and removes the entries that equal a new one.
func (l *limiter) pruneUsages(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for tokenID, usage := range l.usages {
		usage.uploadBytes.Add(-usage.unsavedBytes[unsavedUploadMinutes])
		copy(usage.unsavedBytes[1:], usage.unsavedBytes[:])
		usage.unsavedBytes[0] = 0
		if usage.callCount+usage.streamCount == 0 && usage.uploadBytes.Load() == 0 && usage.rate.TokensAt(now) >= float64(l.limits.CallsPerSecond) {
			delete(l.usages, tokenID)
		}
	}
}
