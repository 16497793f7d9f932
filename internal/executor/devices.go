package executor

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"

	"github.com/quillfern/snapws/internal/executor/device"
)

// DeviceServerCommand is the subcommand that calls ServeDevices with its argument.
const DeviceServerCommand = "device-server"

func getDeviceDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "devices") }

// ServeDevices runs the device server of an executor's data directory.
func ServeDevices(ctx context.Context, dataDirectory string) error {
	return device.Serve(ctx, getDeviceDirectory(dataDirectory))
}

func (s *service) openDevices(config Config) (inherited []device.Inherited, err error) {
	serverArguments := []string{DeviceServerCommand, s.dataDirectory}
	if config.UsesExternalDeviceServer {
		serverArguments = nil
	}
	s.devices, inherited, err = device.Open(device.Config{
		Directory: getDeviceDirectory(s.dataDirectory), ServerArguments: serverArguments,
		ReadTimeout: cmp.Or(config.ReadTimeout, device.DefaultReadTimeout),
	})
	return inherited, err
}

// canMountOnDemand is false where every mount must be complete.
func (s *service) canMountOnDemand() bool {
	if s.backend.Name() == copyBackend {
		return false
	}
	if backend, ok := s.backend.(interface{ UsesLoopDevices() bool }); ok && !backend.UsesLoopDevices() {
		s.devices.DisableLoopSwitch()
	}
	err := device.CheckSupport()
	if err != nil {
		slog.Warn("every mount waits for all of its content, because FUSE is not available", "error", err)
	}
	return err == nil
}
