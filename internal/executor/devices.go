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

// StandbyFlag makes DeviceServerCommand call ServeDeviceStandby.
const StandbyFlag = "standby"

func newDeviceServerConfig(dataDirectory string) device.ServerConfig {
	return device.ServerConfig{Directory: getDeviceDirectory(dataDirectory), StandbyArguments: []string{DeviceServerCommand, "--" + StandbyFlag, dataDirectory}}
}

// ServeDevices runs the device server of an executor's data directory. A supervised one has no standby, which would end with its container or unit.
func ServeDevices(ctx context.Context, dataDirectory string, isSupervised bool) error {
	config := newDeviceServerConfig(dataDirectory)
	if isSupervised {
		config.StandbyArguments = nil
	}
	return device.Serve(ctx, config)
}

// ServeDeviceStandby runs the standby of the device server that started this process.
func ServeDeviceStandby(dataDirectory string) error {
	return device.ServeStandby(newDeviceServerConfig(dataDirectory))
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

// probeOnDemandSupport sets supportsOnDemand and supportsDetachable.
func (s *service) probeOnDemandSupport(config Config) {
	traits := s.backend.GetTraits()
	if traits.CopiesFiles {
		return
	}
	supportsStandby, err := device.CheckSupport()
	if err != nil {
		slog.Warn("every mount waits for all of its content, because FUSE is not available", "error", err)
	}
	s.supportsOnDemand, s.supportsDetachable = err == nil, err == nil && supportsStandby && traits.SwitchesVirtualFiles && !config.PrefersComplete
}
