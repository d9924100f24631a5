package parallel

import (
	"cmp"
	"errors"
	"io"
	"testing"
)

func TestFirstFailureIsReturnedAtEveryIndex(t *testing.T) {
	for failingIndex := range 100 {
		elements := make([]error, 100)
		elements[len(elements)-1] = io.ErrClosedPipe
		elements[failingIndex] = io.EOF
		if err := CheckChunks(elements, 7, func(chunk []error) error { return cmp.Or(chunk...) }); !errors.Is(err, io.EOF) {
			t.Errorf("error is %v, expected that of element %d", err, failingIndex)
		}
	}
}
