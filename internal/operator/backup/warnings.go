package backup

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/home"
)

// listConfiguredFiles returns the paths of the secrets and certificates that config names.
func listConfiguredFiles(config *home.Config) []string {
	return slices.DeleteFunc([]string{
		config.APITokenFile, config.TLSCertificateFile, config.TLSKeyFile, config.DigestStorePasswordFile,
		config.ArchiveCredentialsFile, config.ArchiveCAFile,
	}, func(path string) bool { return path == "" })
}

// listOmittedFiles describes what the node of h needs, and its backup lacks.
func listOmittedFiles(h *home.Home, links []Link) (warnings []string) {
	for _, link := range links {
		warnings = append(warnings,
			fmt.Sprintf("the backup has the link %s, but not its target %s", link.Path, link.Target))
	}
	for _, path := range listConfiguredFiles(&h.Config) {
		if relative, err := filepath.Rel(h.Directory, h.ResolvePath(path)); err != nil || !filepath.IsLocal(relative) {
			warnings = append(warnings, fmt.Sprintf("the backup lacks %s, which is outside the home", path))
		}
	}
	return warnings
}

// listMissingFiles describes what the node of the restored home h needs, and cannot find.
func listMissingFiles(h *home.Home, links []Link) (warnings []string) {
	paths := listConfiguredFiles(&h.Config)
	for _, link := range links {
		paths = append(paths, link.Path)
	}
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		if _, err := os.Stat(h.ResolvePath(path)); err != nil {
			warnings = append(warnings, fmt.Sprintf("provide %s before the start: %v", path, err))
		}
	}
	if h.Config.GetDigestStoreKind() == apitypes.DigestStoreDirectory {
		if _, err := os.Stat(h.ResolvePath(h.Config.DigestStore)); err != nil {
			warnings = append(warnings, fmt.Sprintf("mount the digest store, or create an empty one: %v", err))
		}
	}
	return warnings
}

// compareKeys describes each key file of the home that the backup replaces with another, or with none.
func (r *restoration) compareKeys() (warnings []string) {
	for _, name := range []string{home.ValidatorKeyFile, home.TransportKeyFile} {
		present, err := os.ReadFile(r.target.ResolvePath(name))
		restored, _ := os.ReadFile(r.swap.locateStaged(name)) // A missing file differs too.
		if err == nil && !bytes.Equal(present, restored) {
			warnings = append(warnings,
				fmt.Sprintf("the home had another %s: copy it back if it is the registered key", name))
		}
	}
	return warnings
}
