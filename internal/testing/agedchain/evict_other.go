//go:build !linux

package agedchain

import "errors"

func evictFile(string) error { return errors.New("evicting a file from the page cache needs Linux") }
