package home

import "path/filepath"

// IsInside reports whether path is directory or below it, after resolving symbolic links. Neither needs to exist.
func IsInside(path, directory string) bool {
	relative, err := filepath.Rel(resolveLinks(directory), resolveLinks(path))
	return err == nil && filepath.IsLocal(relative)
}
