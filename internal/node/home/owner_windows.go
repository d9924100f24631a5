package home

import "io/fs"

// CopyOwner does nothing, because a file inherits its directory's access list.
func CopyOwner(string, fs.FileInfo) error { return nil }
