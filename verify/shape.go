package verify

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

// checkShape checks, in constant memory, that every object in data has the required
// members of its struct and no unknown one. The decoded value is then proportional to
// data, whereas "{}" would allocate a whole struct.
func checkShape(data []byte, valueType reflect.Type) error {
	return checkValue(jsontext.NewDecoder(bytes.NewBuffer(data)), valueType)
}

func checkValue(input *jsontext.Decoder, valueType reflect.Type) error {
	kind, pointerType := valueType.Kind(), reflect.PointerTo(valueType)
	switch {
	case input.PeekKind() == 'n':
		if err := input.SkipValue(); err != nil || kind == reflect.Pointer || kind == reflect.Slice {
			return err
		}
		return fmt.Errorf("value at %q is null", input.StackPointer())
	case kind == reflect.Pointer:
		return checkValue(input, valueType.Elem())
	case kind != reflect.Struct && kind != reflect.Slice, kind == reflect.Slice && input.PeekKind() != '[',
		pointerType.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()), pointerType.Implements(reflect.TypeFor[json.Unmarshaler]()):
		return input.SkipValue()
	case kind == reflect.Struct:
		return checkObject(input, listFields(valueType))
	}
	_, err := input.ReadToken()
	for err == nil && input.PeekKind() != ']' {
		err = checkValue(input, valueType.Elem())
	}
	if err == nil {
		_, err = input.ReadToken()
	}
	return err
}

func checkObject(input *jsontext.Decoder, fields []jsonField) error {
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
		index := slices.IndexFunc(fields, func(field jsonField) bool { return field.name == name })
		if index < 0 {
			return fmt.Errorf("key at %.256q is unknown", input.StackPointer())
		}
		isPresent[index] = true
		if err := checkValue(input, fields[index].valueType); err != nil {
			return err
		}
	}
	for index, field := range fields {
		if !field.isOptional && !isPresent[index] {
			return fmt.Errorf("key %q is missing at %q", field.name, input.StackPointer())
		}
	}
	return nil
}
