//go:build !linux

package node

func isOnTmpfs(string) bool { return false }
