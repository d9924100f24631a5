package home

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/tomlfile"
	"marlowe.example/marrow/internal/storage/archive"
)

// archiveCredentials is the content of archive_credentials_file.
type archiveCredentials struct {
	AccessKeyID     string `toml:"access_key_id"`
	SecretAccessKey string `toml:"secret_access_key"`
	SessionToken    string `toml:"session_token"`
}

func parseArchiveCredentials(data []byte) (parsed archiveCredentials, _ error) {
	// The decoder's error is left out, because it can quote the secret.
	if tomlfile.Decode(data, &parsed) != nil || parsed.AccessKeyID == "" || parsed.SecretAccessKey == "" {
		return parsed, errors.New(`expected only the TOML lines access_key_id = "...", secret_access_key = "..." ` +
			`and, for a temporary key, session_token = "..."`)
	}
	return parsed, nil
}

func (c *Config) hasArchiveURL() bool { return strings.Contains(c.Archive, "://") }

// OpenArchive returns the configured archive, or nil. It makes no request, so a node
// starts while its archive is unreachable, or the file of its credentials is missing.
func (h *Home) OpenArchive(fs vfs.FS) (*archive.Archive, error) {
	if h.Config.Archive == "" {
		return nil, nil
	}
	bucket, err := h.openBucket(fs)
	if err != nil {
		return nil, fmt.Errorf("archive: %w", err)
	}
	return archive.New(bucket, h.Genesis.Hash()), nil
}

func (h *Home) openBucket(fs vfs.FS) (archive.Bucket, error) {
	if !h.Config.hasArchiveURL() {
		directory := h.ResolvePath(h.Config.Archive)
		if relative, err := filepath.Rel(h.DataDirectory(), directory); err == nil && filepath.IsLocal(relative) {
			return nil, fmt.Errorf("%s is inside the data directory, which a restore erases", directory)
		}
		return archive.NewDirectoryBucket(fs, directory), nil
	}
	config := archive.S3Config{
		URL: h.Config.Archive, Region: h.Config.ArchiveRegion, ReadCredentials: h.readS3Credentials,
	}
	_, err := h.readS3Credentials()
	if errors.Is(err, os.ErrNotExist) {
		err = nil // Each request reads the file again, and reports this error.
	}
	if err == nil && h.Config.ArchiveCAFile != "" {
		config.RootCAs, err = ReadAuthorities(h.ResolvePath(h.Config.ArchiveCAFile))
	}
	if err != nil {
		return nil, err
	}
	return archive.NewS3Bucket(config)
}

func (h *Home) readS3Credentials() (archive.S3Credentials, error) {
	path := h.ResolvePath(h.Config.ArchiveCredentialsFile)
	credentials, err := ParseFile(path, parseArchiveCredentials)
	return archive.S3Credentials(credentials), cmp.Or(err, checkPrivate(path))
}
