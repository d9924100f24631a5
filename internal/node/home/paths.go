package home

import "path/filepath"

// IsInside reports whether path is directory or below it, after resolving symbolic links. Neither needs to exist.
func IsInside(path, directory string) bool {
	relative, err := filepath.Rel(resolveLinks(directory), resolveLinks(path))
	return err == nil && filepath.IsLocal(relative)
}

// resolveLinks returns an absolute path without symbolic links, as far as path exists.
func resolveLinks(path string) string {
	path, _ = filepath.Abs(path)
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolveLinks(parent), filepath.Base(path))
	}
	return path
}
