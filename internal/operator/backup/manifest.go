// Package backup copies a node's home while the node runs, and restores such a copy. A backup is a
// directory with the layout of a home, and a manifest with the SHA-256 of each file.
package backup

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"marlowe.example/marrow/internal/operator/rollback"
	"marlowe.example/marrow/types"
)

const (
	// ManifestFile is written last, so a directory without it is no backup.
	ManifestFile    = rollback.BackupManifestFile
	manifestVersion = 1
)

// Manifest describes a backup. Its paths are relative to the home.
type Manifest struct {
	CreatedAt   time.Time  `json:"created_at"`
	GenesisHash types.Hash `json:"genesis_hash"`
	HasData     bool       `json:"has_data"`
	// Height is that of the last finalized block, or 0 without data.
	Height uint64 `json:"height"`
	// Damage describes the stored data that the node could not have read either.
	Damage []string `json:"damage"`
	// Gaps describe the blocks and proofs that the node had yet to fetch.
	Gaps []string `json:"gaps,omitempty"`
	// LostVotes describe the damage in the logs of votes. No node repairs it, so a later backup has it too.
	LostVotes []string `json:"lost_votes,omitempty"`
	// Omissions describe what the node needs besides the backup.
	Omissions []string `json:"omissions"`
	Links     []Link   `json:"links"`
	Files     []File   `json:"files"`
}

// File is a regular file of a backup.
type File struct {
	Path      string     `json:"path"`
	SizeBytes int64      `json:"size_bytes"`
	SHA256    types.Hash `json:"sha256"`
}

// Link is a symbolic link of the home. A backup does not have its target.
type Link struct {
	Path   string `json:"path"`
	Target string `json:"target"`
}

// storedManifest is the content of ManifestFile. SHA256 covers the bytes of Manifest.
type storedManifest struct {
	Version  int             `json:"version"`
	SHA256   types.Hash      `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

// CountBytes returns the total size of the files.
func (m *Manifest) CountBytes() (sizeBytes int64) {
	for _, file := range m.Files {
		sizeBytes += file.SizeBytes
	}
	return sizeBytes
}

func (m *Manifest) hasPath(path string) bool {
	return slices.ContainsFunc(m.Files, func(file File) bool { return file.Path == path }) ||
		slices.ContainsFunc(m.Links, func(link Link) bool { return link.Path == path })
}

func (m *Manifest) encodeFile() ([]byte, error) {
	encoded, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	return json.Marshal(storedManifest{Version: manifestVersion, SHA256: sha256.Sum256(encoded), Manifest: encoded})
}

func readManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, ManifestFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a complete backup: %w", directory, err)
	} else if err != nil {
		return nil, err
	}
	manifest, err := parseManifest(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

func parseManifest(data []byte) (*Manifest, error) {
	var stored storedManifest
	switch err := json.Unmarshal(data, &stored); {
	case err != nil:
		return nil, fmt.Errorf("the manifest is damaged or truncated: %w", err)
	case stored.Version != manifestVersion:
		return nil, fmt.Errorf("the manifest has version %d, expected %d: use the release that wrote it",
			stored.Version, manifestVersion)
	case sha256.Sum256(stored.Manifest) != stored.SHA256:
		return nil, errors.New("the manifest is damaged: it does not match its SHA-256")
	}
	manifest := new(Manifest)
	if err := json.Unmarshal(stored.Manifest, manifest); err != nil {
		return nil, err
	}
	var problems []error
	for _, file := range manifest.Files {
		problems = append(problems, validatePath(file.Path))
	}
	for _, link := range manifest.Links {
		problems = append(problems, validatePath(link.Path))
	}
	return manifest, errors.Join(problems...)
}

func validatePath(path string) error {
	if !filepath.IsLocal(path) || filepath.Clean(path) != path || path == "." {
		return fmt.Errorf("the manifest has the path %q, expected one inside the home", path)
	}
	return nil
}
