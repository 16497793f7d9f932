package overlay

import "github.com/quillfern/snapws/internal/executor/snapshot/usage"

// A bootDevice is a device number, which has a meaning only during its boot.
type bootDevice struct {
	BootID string `json:"boot_id"`
	Number uint64 `json:"number"`
}

func (b *Backend) getBootDevice(overlay int) bootDevice {
	number, _, _ := statRoot(overlay, "") // adopt reports the error.
	return bootDevice{b.bootID, number}
}

// checkLostOverlay returns busy if another program has unmounted the previous overlay, and a process is still inside it.
// A second overlay on that upper directory would miss the files that this process creates.
func (m *mount) checkLostOverlay() error {
	if m.record.Device.BootID != m.backend.bootID {
		return nil
	}
	_, birth, err := statRoot(m.upper, "")
	if err != nil {
		return err
	}
	return usage.CheckLostMount(m.record.Device.Number, birth)
}
