package cli

import (
	"os"
	"sync"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/quillfern/snapws/client"
)

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

// progressBar shows the current phase of a call on standard error.
type progressBar struct {
	mutex sync.Mutex
	phase string
	bar   *progressbar.ProgressBar
}

func (p *progressBar) update(progress client.Progress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	total := max(progress.TotalBytes, progress.DoneBytes)
	if progress.TotalBytes == 0 {
		total = -1
	}
	if p.bar == nil || p.phase != progress.Phase || total > 0 && p.bar.GetMax64() != total {
		p.clearLocked()
		p.phase = progress.Phase
		p.bar = progressbar.NewOptions64(total, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetDescription(escapeText(p.phase)),
			progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionSetWidth(20), progressbar.OptionSetSpinnerChangeInterval(0))
	}
	_ = p.bar.Set64(progress.DoneBytes) // A bar that cannot be drawn does not fail the command.
}

func (p *progressBar) clear() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clearLocked()
}

func (p *progressBar) clearLocked() {
	if p.bar != nil {
		_ = p.bar.Clear()
		p.bar = nil
	}
}
