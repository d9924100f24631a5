package limiter

import (
	"testing"
	"testing/synctest"
	"time"

	"marlowe.example/marrow/client"
)

func TestQueueIsBoundedInLengthAndDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start, results := New("jobs", 1, 2, time.Second), time.Now(), make(chan error, 4)
		assertNext := func(expected client.Code, expectedDelay time.Duration) {
			t.Helper()
			if err := <-results; client.GetCode(err) != expected || time.Since(start) != expectedDelay {
				t.Fatalf("error = %v after %v, expected code %q after %v", err, time.Since(start), expected, expectedDelay)
			}
		}
		for range 4 {
			go func() { results <- l.Acquire(t.Context()) }()
			synctest.Wait()
		}
		assertNext("", 0)
		assertNext(client.CodeOverloaded, 0)
		l.Release()
		assertNext("", 0)
		assertNext(client.CodeOverloaded, time.Second)
		// The queue is empty again, so a further request waits instead of being refused at once.
		results <- l.Acquire(t.Context())
		assertNext(client.CodeOverloaded, 2*time.Second)
	})
}
