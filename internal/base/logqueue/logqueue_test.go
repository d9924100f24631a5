package logqueue

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestBlockedOutputDropsAndCountsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		newLogger := func(w io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(w, nil)) }
		logger, stop := StartLogger(writer, newLogger)
		logger.Info("record")
		synctest.Wait()
		for range maxQueuedRecords + 7 {
			logger.Info("record")
		}
		stop()
		var output strings.Builder
		go func() { _, _ = io.Copy(&output, reader) }()
		synctest.Wait()
		defer writer.Close()
		recordCount := strings.Count(output.String(), "msg=record")
		if recordCount != maxQueuedRecords+1 || !strings.Contains(output.String(), "count=7\n") {
			t.Fatalf("output has %d records, expected %d and count=7: %.300s", recordCount, maxQueuedRecords+1, &output)
		}
	})
}
