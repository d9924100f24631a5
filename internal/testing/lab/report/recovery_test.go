package report

import (
	"math"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestCatchUpEndsWhenTheLastNodeIsNearTheHighestHeight(t *testing.T) {
	var samples []record.StatusSample
	for second, heights := range [][]uint64{{5, 5, 5}, {9, 5, 5}, {10, 8, 5}, {11, 10, 5}} {
		for node, height := range heights {
			exchange := record.Exchange{Node: node, Answered: record.Time(0).Add(time.Duration(second) * time.Second)}
			samples = append(samples, record.StatusSample{Exchange: exchange, Status: new(client.Status)})
			samples[len(samples)-1].Status.Finalized.Height = height
		}
	}
	directory := t.TempDir()
	writer := testnet.Must(record.NewWriter(directory))
	// The order of the lines must not matter.
	slices.Reverse(samples)
	record.Statuses.Append(writer, samples...)
	testnet.Must(0, writer.Close())
	for node, expected := range []Milliseconds{0, 2000, Milliseconds(math.Inf(1))} {
		if actual := testnet.Must(measureCatchUp(directory, record.Time(0).Add(time.Second), []int{0, node})); actual != expected {
			t.Errorf("nodes 0 and %d caught up after %v ms, expected %v", node, actual, expected)
		}
	}
}
