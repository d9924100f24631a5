//go:build !linux

package process

// AdviseNodeHugePages does nothing, because only Linux has transparent huge pages.
func AdviseNodeHugePages() {}
