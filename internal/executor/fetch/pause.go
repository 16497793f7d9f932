package fetch

// PauseBackground slows the downloads that no run waits for to a trickle, until resume is called.
func (f *Fetcher) PauseBackground() (resume func()) { return f.scheduler.beginForeground() }
