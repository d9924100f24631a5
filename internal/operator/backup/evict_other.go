//go:build !linux

package backup

import "os"

func evictPages(*os.File) {}
