package runner

import (
	"fmt"
	"strconv"
	"strings"
)

// gitMaintenanceSettings turn off the repack that Git starts by itself, which would conflict with every other run of the repository.
var gitMaintenanceSettings = []struct{ key, value string }{{"gc.auto", "0"}, {"maintenance.auto", "false"}}

// listGitVariables returns the variables that append gitMaintenanceSettings to the caller's GIT_CONFIG_* entries.
// An entry of the caller for the same key stands.
func listGitVariables(getVariable func(name string) string) (variables []string) {
	count := 0
	if text := getVariable("GIT_CONFIG_COUNT"); text != "" {
		parsed, err := strconv.ParseUint(strings.TrimSpace(text), 10, 16)
		if err != nil {
			return nil // Git reports it.
		}
		count = int(parsed)
	}
	isSet := map[string]bool{}
	for index := range count {
		isSet[strings.ToLower(getVariable(fmt.Sprintf("GIT_CONFIG_KEY_%d", index)))] = true
	}
	for _, setting := range gitMaintenanceSettings {
		if !isSet[setting.key] {
			variables = append(variables, fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", count, setting.key), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", count, setting.value))
			count++
		}
	}
	return append(variables, fmt.Sprintf("GIT_CONFIG_COUNT=%d", count))
}
