//go:build !linux

package node

func readFileIdentity(string) string { return unknownFileIdentity }

func readFileTimes(string) fileTimes { return fileTimes{} }
