package ed25519

import (
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func signWithFewKeys(count int) []signedMessage {
	return signMessages(count, func(index int) int { return index % 23 })
}

func TestEachCorruptionIsFoundAtEachSize(t *testing.T) {
	valid := signWithFewKeys(300)
	runOnEachBackend(t, func(t *testing.T) {
		checkVerdicts(t, nil, nil)
		threshold := activeBackend.getMinCombinedEntries()
		for _, size := range []int{1, 2, 3, 5, 8, 9, 16, 17, 65, threshold - 1, threshold, len(valid)} {
			checkVerdicts(t, valid[:size], nil)
			for corruptionIndex, corrupt := range corruptions {
				messages := slices.Clone(valid[:size])
				index := corruptionIndex * (size - 1) / (len(corruptions) - 1)
				corrupt(&messages[index])
				checkVerdicts(t, messages, []int{index})
			}
		}
	})
}

// Two errors that sum to zero pass a combined equation whose coefficients repeat.
func TestErrorsThatCancelAreFound(t *testing.T) {
	valid := signMessages(300, func(int) int { return 0 })
	runOnEachBackend(t, func(t *testing.T) {
		for _, distance := range []int{1, 8, 16, termsPerChunk, maxUnflushedEntries} {
			messages := slices.Clone(valid)
			for index, offset := range map[int]*scalar.Scalar{0: scalar.One(), distance: scalar.New().Neg(scalar.One())} {
				encoding := messages[index].signature[32:]
				copy(encoding, mustSucceed(offset.Add(offset, mustSucceed(scalar.NewFromBits(encoding))).MarshalBinary()))
			}
			checkVerdicts(t, messages, []int{0, distance})
		}
	})
}

func TestMoreKeysThanTheLimits(t *testing.T) {
	valid := signMessages(maxPendingKeys+300, func(index int) int { return index % (maxPendingKeys + 100) })
	runOnEachBackend(t, func(t *testing.T) {
		checkVerdicts(t, valid, nil)
		messages := slices.Clone(valid)
		messages[200].key = notAPoint
		checkVerdicts(t, messages, []int{200})

		stream := NewStream()
		for index := range valid {
			stream.Add(valid[index].getArguments())
		}
		if keyCount := len(stream.equation.pendingKeys); keyCount > maxPendingKeys || stream.unflushed.len() > maxUnflushedEntries {
			t.Errorf("the stream holds %d keys and %d entries", keyCount, stream.unflushed.len())
		}
	})
}

func TestAddRetainsNothingAndDoesNotAllocate(t *testing.T) {
	private := deriveKey(0)
	runOnEachBackend(t, func(t *testing.T) {
		for _, bodyBytes := range []int{0, 150, maxQueuedMessageBytes - 1, maxQueuedMessageBytes, 200_000} {
			body := make([]byte, bodyBytes)
			validSignature := private.SignMessage(slices.Concat([]byte{7}, body))
			batch := NewBatch()
			allocationCount := testing.AllocsPerRun(10, func() {
				key, signature, prefix := private.PublicKey(), validSignature, []byte{7}
				batch.Reset()
				batch.Add(&key, &signature, prefix, body)
				for _, argument := range [][]byte{key[:], signature[:], prefix} {
					clear(argument)
				}
			})
			if invalid := batch.FindInvalid(); allocationCount != 0 || invalid != nil || batch.Len() != 1 {
				t.Errorf("body of %d bytes: %v allocations, invalid %v, Len %d", bodyBytes, allocationCount, invalid, batch.Len())
			}
		}
	})
}

func TestStreamRepeatsItsRejection(t *testing.T) {
	messages := signWithFewKeys(200)
	messages[0].message = nil
	for _, size := range []int{1, len(messages)} {
		stream := fillStream(messages[:size], size)
		for call := range 2 {
			if stream.Verify() {
				t.Errorf("call %d of Verify accepted an invalid signature among %d", call, size)
			}
		}
	}
}

func TestConcurrentUseOfCachesAndPools(t *testing.T) {
	messages := signWithFewKeys(200)
	messages[0].key = notAPoint
	runOnEachBackend(t, func(t *testing.T) {
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				batch := NewBatch()
				for range 5 {
					fillStream(messages, 50) // An abandoned stream must not affect later ones.
					fillBatch(batch, messages)
					if !slices.Equal(batch.FindInvalid(), []int{0}) || !fillStream(messages[1:], 50).Verify() {
						t.Error("wrong verdict under concurrent use")
					}
				}
			})
		}
		group.Wait()
	})
}
