//go:build !linux

package node

func readFileTimes(string) fileTimes { return fileTimes{} }

func readSequenceAttribute(string) uint64 { return 0 }

func writeSequenceAttribute(string, uint64) bool { return false }
