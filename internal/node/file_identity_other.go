//go:build !linux

package node

func readFileIdentity(string) string { return unknownFileIdentity }
