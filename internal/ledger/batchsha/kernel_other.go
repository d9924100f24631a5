//go:build !amd64 || purego

package batchsha

const hasKernel = false

func hashLanes(*[LaneCount][32]byte, *byte, *[LaneCount]uint32, *[LaneCount]uint32) {
	panic("batchsha: hashLanes called although hasKernel is false")
}
