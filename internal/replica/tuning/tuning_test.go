package tuning

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

// The slots span what tests and networks use.
var testSlots = []time.Duration{100 * time.Millisecond, 2 * time.Second, time.Minute}

// listNumbers returns every number in values by its path, such as ".Batches.BundleBytes".
func listNumbers(values *Values) map[string]reflect.Value {
	numbers := map[string]reflect.Value{}
	var addFields func(path string, value reflect.Value)
	addFields = func(path string, value reflect.Value) {
		if value.Kind() != reflect.Struct {
			numbers[path] = value
			return
		}
		for field, fieldValue := range value.Fields() {
			addFields(path+"."+field.Name, fieldValue)
		}
	}
	addFields("", reflect.ValueOf(*values))
	return numbers
}

func convertToFloat(value reflect.Value) float64 {
	return value.Convert(reflect.TypeFor[float64]()).Float()
}

func TestEveryDefaultIsPositiveAndNoMinimumExceedsItsMaximum(t *testing.T) {
	for _, slot := range testSlots {
		numbers := listNumbers(NewDefaults(slot))
		for path, value := range numbers {
			if convertToFloat(value) <= 0 {
				t.Errorf("slot %v: %s is %v, expected a positive value", slot, path, value)
			}
			maxPath := strings.NewReplacer(".Min", ".Max", ".Initial", ".Max").Replace(path)
			if maximum, exists := numbers[maxPath]; exists && convertToFloat(value) > convertToFloat(maximum) {
				t.Errorf("slot %v: %s is %v, expected at most %s, which is %v", slot, path, value, maxPath, maximum)
			}
		}
	}
}

func TestEveryDelayIsProportionalToTheSlot(t *testing.T) {
	const factor = 3
	scaled := listNumbers(NewDefaults(factor * time.Second))
	for path, value := range listNumbers(NewDefaults(time.Second)) {
		if delay, isDelay := value.Interface().(time.Duration); isDelay {
			if actual := time.Duration(scaled[path].Int()); (actual - factor*delay).Abs() > factor {
				t.Errorf("%s is %v with %d times the slot, expected %v", path, actual, factor, factor*delay)
			}
		}
	}
}
