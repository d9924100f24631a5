package cryptoki

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"unsafe"

	"github.com/ebitengine/purego"
)

const pointerBytes = int(unsafe.Sizeof(uintptr(0)))

// ulong is a CK_ULONG: a number, flags or a handle.
type ulong uint64

// structure is a C structure or array. Each field is an int or a ulong for a CK_ULONG,
// or a []byte or a structure for a pointer to it.
type structure []any

// module is a loaded PKCS #11 library.
type module struct{ functions [functionCount]uintptr }

func findModule(name string) (string, error) {
	for _, pattern := range modulePatterns {
		if paths, _ := filepath.Glob(fmt.Sprintf(pattern, strings.ToLower(name))); len(paths) > 0 && !strings.ContainsAny(name, `/\*?[`) {
			return paths[0], nil
		}
	}
	return "", fmt.Errorf("module-name %q is not in the system's directories: use module-path", name)
}

func loadModule(path string) (*module, error) {
	getFunctionList, err := loadSymbol(path, "C_GetFunctionList")
	if err != nil {
		return nil, fmt.Errorf("load the module: %w", err)
	}
	var list *[firstFunctionOffset + functionCount*pointerBytes]byte
	if result, _, _ := purego.SyscallN(getFunctionList, uintptr(unsafe.Pointer(&list))); uint32(result) != 0 || list == nil {
		return nil, fmt.Errorf("C_GetFunctionList: %w", returnValue(result))
	}
	m := new(module)
	for index := range m.functions {
		m.functions[index] = uintptr(decodeInteger(list[firstFunctionOffset+index*pointerBytes:], pointerBytes))
	}
	return m, nil
}

// callFunction passes arguments like the fields of a structure. The function may write to any []byte.
func (m *module) callFunction(f function, arguments ...any) error {
	if m.functions[f.index] == 0 {
		return errors.New("the module lacks " + f.name)
	}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	words := make([]uintptr, len(arguments))
	for index, argument := range arguments {
		words[index], _ = encodeField(argument, &pinner)
	}
	if result, _, _ := purego.SyscallN(m.functions[f.index], words...); uint32(result) != 0 {
		return fmt.Errorf("%s: %w", f.name, returnValue(result))
	}
	return nil
}

func encodeField(field any, pinner *runtime.Pinner) (word uintptr, sizeBytes int) {
	switch field := field.(type) {
	case int:
		return uintptr(field), ulongBytes
	case ulong:
		return uintptr(field), ulongBytes
	case structure:
		return encodeField(field.encodeFields(pinner), pinner)
	case []byte:
		if field == nil {
			return 0, pointerBytes
		}
		// Pinning also moves the bytes to the heap, where their address is stable.
		pinner.Pin(unsafe.SliceData(field))
		return uintptr(unsafe.Pointer(unsafe.SliceData(field))), pointerBytes
	}
	panic(fmt.Sprintf("cryptoki: a field has the type %T", field))
}

func (s structure) encodeFields(pinner *runtime.Pinner) []byte {
	data := make([]byte, 0, len(s)*pointerBytes)
	for _, field := range s {
		word, sizeBytes := encodeField(field, pinner)
		data = appendInteger(data, ulong(word), sizeBytes)
	}
	return data
}

// nullPointer is a field or an argument.
var nullPointer []byte

func appendInteger(data []byte, value ulong, sizeBytes int) []byte {
	if sizeBytes == 4 {
		return binary.NativeEndian.AppendUint32(data, uint32(value))
	}
	return binary.NativeEndian.AppendUint64(data, uint64(value))
}

func decodeInteger(data []byte, sizeBytes int) ulong {
	if sizeBytes == 4 {
		return ulong(binary.NativeEndian.Uint32(data))
	}
	return ulong(binary.NativeEndian.Uint64(data))
}

func encodeUlong(value ulong) []byte { return appendInteger(nil, value, ulongBytes) }

func decodeUlong(data []byte) ulong { return decodeInteger(data, ulongBytes) }

// decodeUlongs returns the elements of array that a function has filled. It has set count.
func decodeUlongs(array, count []byte) (values []ulong) {
	for index := range int(min(decodeUlong(count), ulong(len(array)/ulongBytes))) {
		values = append(values, decodeUlong(array[index*ulongBytes:]))
	}
	return values
}
