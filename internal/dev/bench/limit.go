package bench

import (
	"time"
)

// Hardware holds the measured rates from which a report derives the least time of each run of the reference profile.
// journal/where-the-time-goes.md derives the formulas.
type Hardware struct {
	RoundTrip time.Duration
	// The rates are uncompressed bytes a second: of receiving and verifying content, and of preparing and sending it.
	ReceiveRate, SendRate int64
}

// manifestBytesPerFile is the size of a manifest's entry on the network.
const manifestBytesPerFile = 47

func (h Hardware) isKnown() bool { return h.RoundTrip > 0 && h.ReceiveRate > 0 && h.SendRate > 0 }

func computeTransferTime(byteCount float64, rate int64) time.Duration {
	return time.Duration(byteCount / float64(rate) * float64(time.Second))
}

// computeLimit assumes idle storage nodes and free memory.
func (h Hardware) computeLimit(traffic Traffic, run playedRun) time.Duration {
	spec := traffic.getWorkspaceSpec(traffic.getTemplateIndex(run.workspace))
	limit := 2 * h.RoundTrip
	if run.IsCold {
		limit += h.RoundTrip + computeTransferTime(float64(manifestBytesPerFile*spec.FileCount), h.ReceiveRate)
	}
	read := computeTransferTime(float64(run.MissingBytes), h.ReceiveRate)
	if !run.isSearch {
		missCount := float64(len(run.listReadPaths(referenceWorkload{spec}))) * float64(run.MissingBytes) / float64(max(spec.TotalBytes, 1))
		read = min(read, time.Duration(missCount*float64(h.RoundTrip))+computeTransferTime(missCount*meanFileBytes, h.ReceiveRate))
	}
	if limit += read; run.kind != writeNothing {
		limit += 2*h.RoundTrip + computeTransferTime(float64(run.artifactBytes), h.SendRate)
	}
	return limit
}
