package strictjson

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonField is a member of the object that encodes a struct.
type jsonField struct {
	name       string
	valueType  reflect.Type
	isOptional bool
}

// fieldsByType maps a struct's reflect.Type to its []jsonField.
var fieldsByType sync.Map

func listFields(structType reflect.Type) []jsonField {
	if fields, isCached := fieldsByType.Load(structType); isCached {
		return fields.([]jsonField)
	}
	var fields []jsonField
	for _, field := range reflect.VisibleFields(structType) {
		if name, options, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
			fields = append(fields, jsonField{name: name, valueType: field.Type, isOptional: strings.Contains(options, "omit")})
		}
	}
	fieldsByType.Store(structType, fields)
	return fields
}

const (
	// A decoded value may take maxExpansionFactor times the size of its JSON, plus freeBytes.
	maxExpansionFactor = 8
	freeBytes          = 64 << 10
	// maxUncheckedBytes of JSON decode to a few megabytes at worst.
	maxUncheckedBytes = 4 << 10
)

// shapeChecker reads JSON along a type, in constant memory.
type shapeChecker struct {
	input          *jsontext.Decoder
	isStrict       bool
	remainingBytes int
}

// CheckMemory refuses data whose decoding into destination would take memory out of
// proportion: each "{}" or "0" in a list allocates a whole element.
func CheckMemory(data []byte, destination any) error {
	if len(data) <= maxUncheckedBytes {
		return nil
	}
	return checkShape(data, destination, false)
}

// CheckShape is CheckMemory that also refuses unknown and missing members, and null
// for anything but a pointer or a list.
func CheckShape(data []byte, destination any) error { return checkShape(data, destination, true) }

func checkShape(data []byte, destination any, isStrict bool) error {
	c := shapeChecker{input: jsontext.NewDecoder(bytes.NewBuffer(data)), isStrict: isStrict, remainingBytes: maxExpansionFactor*len(data) + freeBytes}
	return c.checkValue(reflect.TypeOf(destination))
}

// checkAllocatedValue checks the target of a pointer, or an element of a list.
func (c *shapeChecker) checkAllocatedValue(valueType reflect.Type) error {
	if c.remainingBytes -= int(valueType.Size()); c.remainingBytes < 0 {
		return fmt.Errorf("too many incomplete values at %.256q", c.input.StackPointer())
	}
	return c.checkValue(valueType)
}

func (c *shapeChecker) checkValue(valueType reflect.Type) error {
	input := c.input
	kind, pointerType := valueType.Kind(), reflect.PointerTo(valueType)
	switch {
	case input.PeekKind() == 'n':
		if err := input.SkipValue(); err != nil || !c.isStrict || kind == reflect.Pointer || kind == reflect.Slice {
			return err
		}
		return fmt.Errorf("value at %q is null", input.StackPointer())
	case kind == reflect.Pointer:
		return c.checkAllocatedValue(valueType.Elem())
	case kind != reflect.Struct && kind != reflect.Slice, kind == reflect.Slice && input.PeekKind() != '[',
		pointerType.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()), pointerType.Implements(reflect.TypeFor[json.Unmarshaler]()):
		return input.SkipValue()
	case kind == reflect.Struct:
		return c.checkObject(listFields(valueType))
	}
	_, err := input.ReadToken()
	for err == nil && input.PeekKind() != ']' {
		err = c.checkAllocatedValue(valueType.Elem())
	}
	if err == nil {
		_, err = input.ReadToken()
	}
	return err
}

func (c *shapeChecker) checkObject(fields []jsonField) error {
	input := c.input
	if token, err := input.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '{' {
		return fmt.Errorf("value at %q is not an object", input.StackPointer())
	}
	isPresent := make([]bool, len(fields))
	for {
		token, err := input.ReadToken()
		if err != nil {
			return err
		} else if token.Kind() == '}' {
			break
		}
		name := token.String()
		index := slices.IndexFunc(fields, func(field jsonField) bool { return strings.EqualFold(field.name, name) })
		switch {
		case c.isStrict && (index < 0 || fields[index].name != name):
			err = fmt.Errorf("key at %.256q is unknown", input.StackPointer())
		case index < 0:
			err = input.SkipValue()
		default:
			isPresent[index], err = true, c.checkValue(fields[index].valueType)
		}
		if err != nil {
			return err
		}
	}
	for index, field := range fields {
		if c.isStrict && !field.isOptional && !isPresent[index] {
			return fmt.Errorf("key %q is missing at %q", field.name, input.StackPointer())
		}
	}
	return nil
}
