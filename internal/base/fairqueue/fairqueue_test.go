package fairqueue

import (
	"slices"
	"testing"
)

func TestPopAlternatesKeysAndKeepsOrderPerKey(t *testing.T) {
	var queue Queue[byte, string]
	for range 2 {
		for _, value := range []string{"a1", "a2", "a3", "b1", "c1", "c2"} {
			queue.Push(value[0], value)
		}
		if queue.CountKeys() != 3 || queue.CountValues('a') != 3 || queue.CountValues('z') != 0 {
			t.Fatalf("got %d keys and %d values of key a, expected 3 and 3", queue.CountKeys(), queue.CountValues('a'))
		}
		var popped []string
		for queue.Len() > 0 {
			_, value := queue.Pop()
			if popped = append(popped, value); value == "b1" {
				queue.Push('b', "b2")
			}
		}
		if expected := []string{"a1", "b1", "c1", "a2", "b2", "c2", "a3"}; !slices.Equal(popped, expected) {
			t.Fatalf("got order %v, expected %v", popped, expected)
		}
	}
}
