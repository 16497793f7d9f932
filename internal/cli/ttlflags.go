package cli

import (
	"errors"
	"time"

	"github.com/spf13/pflag"
)

func addTTLFlag(flags *pflag.FlagSet, ttl *time.Duration, usage string) {
	flags.Func("ttl", usage, func(text string) (err error) {
		if *ttl, err = time.ParseDuration(text); err != nil || *ttl <= 0 {
			return errors.New("expected a positive duration, such as 90s or 1h")
		}
		return nil
	})
}
