package types

// A class is a set of byte values, and one bit in byteClasses.
const (
	classPrintableASCII = 1 << iota
	classMemberName
)

var byteClasses = func() (classes [256]uint8) {
	for character := ' '; character <= '~'; character++ {
		classes[character] = classPrintableASCII
	}
	for _, character := range "abcdefghijklmnopqrstuvwxyz0123456789-_" {
		classes[character] |= classMemberName
	}
	return classes
}()

// intersectClasses returns the classes that contain every byte of value. No branch depends on a byte.
func intersectClasses[T text](value T) uint8 {
	classes := ^uint8(0)
	for index := range len(value) {
		classes &= byteClasses[value[index]]
	}
	return classes
}
