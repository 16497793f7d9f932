package objectstore

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/aws/aws-sdk-go-v2/aws"
	"gopkg.in/ini.v1"

	"github.com/quillfern/snapws/internal/apierror"
)

// loadCredentials returns the keys in the environment or else in the shared credentials file, or none for anonymous access.
// It does not use the SDK's config package, which can ask a metadata service for keys.
func loadCredentials() (aws.Credentials, error) {
	keys := aws.Credentials{
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
	if keys.HasKeys() {
		return keys, nil
	}
	if keys.AccessKeyID+keys.SecretAccessKey != "" {
		return keys, apierror.New(apierror.InvalidArgument, "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither")
	}
	path, profile := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), cmp.Or(os.Getenv("AWS_PROFILE"), os.Getenv("AWS_DEFAULT_PROFILE"))
	if home, err := os.UserHomeDir(); path == "" && err == nil {
		path = filepath.Join(home, ".aws", "credentials")
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && profile == "" {
		return keys, nil
	} else if err != nil {
		return keys, apierror.New(apierror.InvalidArgument, "read the shared credentials file: %w", err)
	}
	file, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, SpaceBeforeInlineComment: true, SkipUnrecognizableLines: true}, data)
	if err != nil {
		// The parser's message quotes the line, which can hold a key.
		return keys, apierror.New(apierror.InvalidArgument, "the shared credentials file %q is not in INI format", path)
	}
	section := file.Section(cmp.Or(profile, "default"))
	keys.AccessKeyID, keys.SecretAccessKey = section.Key("aws_access_key_id").Value(), section.Key("aws_secret_access_key").Value()
	if keys.SessionToken = section.Key("aws_session_token").Value(); !keys.HasKeys() && profile != "" {
		return keys, apierror.New(apierror.InvalidArgument, "profile %q in %q lacks aws_access_key_id or aws_secret_access_key", profile, path)
	}
	return keys, nil
}
