package voteindex

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// findOffendersPairwise is the reference detector.
func findOffendersPairwise(history []types.Aggregate, votes types.Aggregate) (offenders types.Bitmap) {
	for index := range history {
		if types.FindConflict(history[index].Link, votes.Link) != types.NoConflict {
			offenders = offenders.Union(history[index].Signers.Intersect(votes.Signers))
		}
	}
	return offenders
}

// drawVotes mostly returns legal votes, so that validators have long histories
// before they offend. Each of three groups follows its own conflict-free links.
func drawVotes(random *rand.Rand, baseRound uint64) (types.Aggregate, Origin) {
	const groupCount, groupSize = 3, 8
	group := random.Uint64N(groupCount)
	source := baseRound + random.Uint64N(150)
	link := newLink(source, source+1+2*group, 0)
	if random.IntN(25) == 0 {
		link = newLink(source, source+1+random.Uint64N(1<<random.UintN(8)), byte(random.UintN(2)))
	}
	var signers []types.NodeID
	for range 1 + random.IntN(3) {
		signers = append(signers, types.NodeID(group*groupSize+random.Uint64N(groupSize)))
	}
	if random.Uint64N(2+20*group) == 0 {
		return signVotes(link, signers...), Permitted
	}
	return signVotes(link, signers...), []Origin{Unsolicited, Recorded}[random.IntN(2)]
}

func TestAgreesWithPairwiseReference(t *testing.T) {
	testnet.SeedPropertyTests()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		baseRound := rapid.SampledFrom([]uint64{0, 1<<32 - 70, math.MaxUint64 - 300}).Draw(t, "baseRound")
		f := newFixture(t, rapid.IntRange(1, 200).Draw(t, "checkpointInterval"))
		var history []types.Aggregate
		var expected types.Bitmap
		for range 400 {
			votes, origin := drawVotes(random, baseRound)
			offenders := findOffendersPairwise(history, votes)
			if err := f.AddVotes(votes, origin); !errors.Is(err, ErrQuotaExceeded) {
				requireNoError(t, err)
				history = append(history, votes)
			}
			if expected = expected.Union(offenders); !slices.Equal(f.pool.offenders, expected) {
				t.Fatalf("after %v the offenders are %x, expected %x", votes.Link, f.pool.offenders, expected)
			}
			if random.IntN(150) == 0 {
				requireNoError(t, f.Sync())
				f.simulatePowerLoss()
			}
		}
		f.requireOffenders(slices.Collect(expected.All())...)
	})
}

// No round is too old, too far ahead or too large, and
// neither the order of the halves nor a restart between them matters.
func TestDetectsHalvesInEitherOrderAcrossRestart(t *testing.T) {
	const large = 1 << 40
	for name, links := range map[string][2]types.Link{
		"double vote":              {newLink(large, large+1, 0), newLink(large, large+1, 1)},
		"double vote, two sources": {newLink(3, large, 0), newLink(4, large, 0)},
		"surround above 2^32":      {newLink(1<<32-1, large+1, 0), newLink(1<<32, large, 0)},
		"widest surround":          {newLink(0, math.MaxUint64, 0), newLink(1, 2, 0)},
		"highest target":           {newLink(0, math.MaxUint64, 0), newLink(math.MaxUint64-1, math.MaxUint64, 0)},
	} {
		for combination := range 18 {
			first, firstOrigin, secondOrigin := combination%2, Origin(combination/2%3), Origin(combination/6)
			t.Run(fmt.Sprint(name, "/", combination), func(t *testing.T) {
				f := newFixture(t, 1+combination%5)
				f.mustAddVotes(firstOrigin, links[first], 1, 7)
				requireNoError(t, f.Sync())
				f.simulatePowerLoss()
				f.mustAddVotes(secondOrigin, links[1-first], 7, 9)
				f.requireOffenders(7)
				f.simulatePowerLoss()
				f.requireOffenders(7)
			})
		}
	}
}

func TestLegalVotesConvictNobody(t *testing.T) {
	f := newFixture(t, 2)
	f.mustAddVotes(Permitted, newLink(10, 12, 0), 0, 1)
	for _, link := range []types.Link{newLink(10, 12, 0), newLink(10, 11, 0), newLink(10, 20, 0), newLink(11, 21, 0), newLink(2, 3, 0)} {
		f.mustAddVotes(Unsolicited, link, 0)
		f.mustAddVotes(Unsolicited, link, 0)
	}
	f.mustAddVotes(Unsolicited, newLink(10, 12, 1), 2)
	f.mustAddVotes(Unsolicited, newLink(0, 99, 0), 3)
	f.requireOffenders()
}

// Counterexample 16: a cheater fills its quota, then shows the halves separately.
func TestFullQuotaHidesNoOffense(t *testing.T) {
	f := newFixture(t, 50)
	f.mustAddVotes(Permitted, newLink(500, 501, 0), 0, 1)
	for round := range uint64(StrayVoteQuota) {
		f.mustAddVotes(Unsolicited, newLink(round, round+1, 0), 5, 6, 7)
	}
	f.requireOffenders()
	f.simulatePowerLoss()
	if err := f.AddVotes(signVotes(newLink(100, 101, 0), 5), Unsolicited); !errors.Is(err, ErrQuotaExceeded) {
		t.Fatalf("vote past the quota returned %v, expected ErrQuotaExceeded", err)
	}
	f.mustAddVotes(Unsolicited, newLink(500, 501, 1), 5)
	f.mustAddVotes(Unsolicited, newLink(500, 501, 2), 5)
	f.mustAddVotes(Unsolicited, newLink(0, 1, 1), 6)
	f.requireOffenders(5, 6)

	// A charged round that gets a certificate no longer counts.
	f.mustAddVotes(Permitted, newLink(3, 4, 0), 0, 1)
	f.mustAddVotes(Unsolicited, newLink(100, 101, 0), 7)
}

func TestStrayVotesArePendingUntilRecorded(t *testing.T) {
	f := newFixture(t, 50)
	for round := range uint64(5) {
		f.mustAddVotes(Unsolicited, newLink(round, round+1, 0), 1)
	}
	f.mustAddVotes(Unsolicited, newLink(0, 1, 0), 2)
	f.mustCommit()
	f.simulatePowerLoss()
	strays := f.mustCommit().StrayVotes
	if len(strays) != 6 || GetFirstSigner(&strays[0]) == GetFirstSigner(&strays[1]) {
		t.Fatalf("stray votes are %v, expected 6 that start with both validators", strays)
	}
	requireNoError(t, f.AddBlock(1, &types.Votes{StrayVotes: strays[:1], Certificates: []types.Aggregate{signVotes(newLink(4, 5, 0), 0)}}))
	f.mustCommit()
	f.simulatePowerLoss()
	if count := len(f.mustCommit().StrayVotes); count != 4 {
		t.Fatalf("%d stray votes are pending, expected 4", count)
	}
}

// Swapped and repeated records give one record, and none once the
// deposit is gone.
func TestPoolHoldsOneRecordPerOffender(t *testing.T) {
	f := newFixture(t, 50)
	first, second, third := signVotes(newLink(1, 2, 0), 3), signVotes(newLink(1, 2, 1), 3), signVotes(newLink(0, 9, 0), 3)
	for _, expectedCount := range []int{1, 0} {
		for _, evidence := range []types.Evidence{{First: first, Second: second}, {First: second, Second: first}, {First: third, Second: first}} {
			requireNoError(t, f.AddEvidence(evidence))
		}
		if count := len(f.mustCommit().Evidence); count != expectedCount {
			t.Fatalf("pool has %d records, expected %d", count, expectedCount)
		}
		f.SetDeposits(func(key types.NodeID) bool { return key != 3 })
	}
}

func TestPoolMergesRecordsOverTheSameLinks(t *testing.T) {
	f := newFixture(t, 50)
	var offenders []types.NodeID
	for key := range types.NodeID(150) {
		offenders = append(offenders, key)
	}
	f.mustAddVotes(Permitted, newLink(1, 2, 0), append(slices.Clone(offenders[:100]), 180, 199)...)
	for _, key := range offenders {
		f.mustAddVotes(Unsolicited, newLink(1, 2, byte(key%2)), key)
		f.mustAddVotes(Unsolicited, newLink(1, 2, byte(1-key%2)), key)
	}
	f.requireOffenders(offenders...)
	if count := len(f.mustCommit().Evidence); count != 1 {
		t.Fatalf("pool has %d records, expected 1", count)
	}
}

func TestIndexesBackfilledAndLostBlocks(t *testing.T) {
	f, blocks := newFixture(t, 7), blockVotes{}
	f.mustAddVotes(Unsolicited, newLink(9, 10, 1), 0)
	blocks.storeBlocks(60, 100)
	requireNoError(t, f.AddBlock(100, blocks[100]))
	if count := f.mustAddStoredBlocks(blocks, 100); count != 40 {
		t.Fatalf("indexed %d stored blocks, expected 40", count)
	}
	f.requireOffenders()
	blocks.storeBlocks(1, 102)
	f.mustAddStoredBlocks(blocks, 100)
	f.requireOffenders(0)

	requireNoError(t, f.AddBlock(101, blocks[101]))
	f.simulatePowerLoss()
	if count := f.mustAddStoredBlocks(blocks, 102); count > 8 {
		t.Fatalf("a restart indexed %d blocks again, expected only those after the last checkpoint", count)
	}
	f.mustAddVotes(Unsolicited, newLink(100, 101, 1), 1)
	f.requireOffenders(0, 1)
}

func TestDamagedFileLosesNoRecordedVote(t *testing.T) {
	const tipHeight = 100
	blocks := blockVotes{}
	blocks.storeBlocks(1, tipHeight)
	for damageName, damage := range map[string]func([]byte) []byte{
		"empty":     func([]byte) []byte { return nil },
		"truncated": func(content []byte) []byte { return content[:len(content)/4] },
		"zeroed":    func(content []byte) []byte { return make([]byte, len(content)) },
		"hole": func(content []byte) []byte {
			clear(content[len(content)/4 : len(content)*3/4])
			return content
		},
	} {
		for _, fileName := range []string{votesName, pendingName, manifestName, pagesName} {
			t.Run(damageName+"/"+fileName, func(t *testing.T) {
				f := newFixture(t, 10)
				f.mustAddStoredBlocks(blocks, tipHeight)
				f.rewriteFile(fileName, damage)
				f.reopenFiles()
				f.mustAddVotes(Unsolicited, newLink(49, 50, 1), 2)
				f.mustAddStoredBlocks(blocks, tipHeight)
				f.requireOffenders(2)
			})
		}
	}
}

func TestVoteLogResumesFromCursor(t *testing.T) {
	const voteCount = 50
	f := newFixture(t, 10)
	writerErr := make(chan error)
	go func() {
		var err error
		for round := range uint64(voteCount) {
			err = errors.Join(err, f.AddVotes(signVotes(newLink(round, round+1, 0), 0), Permitted))
		}
		writerErr <- err
	}()
	var cursor, expectedRound uint64
	for expectedRound < voteCount {
		requireNoError(t, f.Votes().WaitForVotes(t.Context(), cursor))
		logged, next, err := f.Votes().ReadVotes(cursor, 3)
		requireNoError(t, err)
		for _, votes := range logged {
			if votes.Link.Source.Round != expectedRound || len(logged) > 3 {
				t.Fatalf("read %v among %d votes, expected source round %d", votes.Link, len(logged), expectedRound)
			}
			expectedRound++
		}
		cursor = next
	}
	requireNoError(t, <-writerErr)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := f.Votes().WaitForVotes(ctx, cursor); !errors.Is(err, context.Canceled) {
		t.Fatalf("waiting at the end returned %v, expected context.Canceled", err)
	}
}

// FuzzOpen stores payload as a record with a valid checksum in every file.
func FuzzOpen(f *testing.F) {
	votes := signVotes(newLink(1, 2, 0), 1)
	f.Add(codec.Encode(&voteRecord{votes: votes}))
	f.Add(codec.Encode(&pendingRecord{kind: strayQueued, votes: votes, chargedKeys: votes.Signers}))
	f.Add(codec.Encode(&pendingRecord{evidence: types.Evidence{First: votes, Second: votes}}))
	f.Add(codec.Encode(&checkpoint{pages: []page{{owner: certifiedOwner, last: rounds{9, 9}, signers: votes.Signers}}}))
	f.Add(entryList{{link: votes.Link, signers: votes.Signers}, {link: types.NewFinalizingLink(votes.Link.Target), signers: votes.Signers}}.appendPage(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _ = appendEntries(nil, payload, nil)
		opened := newFixture(t, 10)
		for _, file := range []*recordlog.Log{opened.votes.file, opened.pendingLog, opened.manifest} {
			_, err := file.Append(payload)
			requireNoError(t, err)
		}
		opened.reopenFiles()
		opened.mustAddVotes(Permitted, newLink(1, 2, 1), 1)
	})
}
