package home

import (
	"context"
	"os"
	"testing"
	"time"
)

func TestConfirmationSucceedsOnlyWithAnAcknowledgment(t *testing.T) {
	const code = "0123abcd"
	for _, isAcknowledged := range []bool{false, true} {
		h := &Home{Directory: t.TempDir()}
		if err := os.MkdirAll(h.DataDirectory(), 0o700); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		result := make(chan error)
		go func() { result <- h.ConfirmIntactDisk(ctx, code) }()
		// An overlapping run removes the request at its timeout.
		consumeRequest := os.Remove
		if isAcknowledged {
			consumeRequest = func(path string) error { return os.Rename(path, h.LocateAcknowledgment(code)) }
		}
		for consumeRequest(h.LocateConfirmation(code)) != nil && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if err := <-result; (err == nil) != isAcknowledged {
			t.Errorf("isAcknowledged is %t, and the error is %v", isAcknowledged, err)
		}
		cancel()
	}
}
