package check

import (
	"fmt"
	"hash/maphash"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// partitions hold everything of one shard that grows with the number of transfers.
type partitions struct {
	partitionCount uint64
	seed           maphash.Seed
	// These are partitioned by findSequencePartition.
	transactions *spill[transactionLine, *transactionLine]
	answers      *spill[transactionAnswer, *transactionAnswer]
	atomicParts  *spill[atomicPart, *atomicPart]
	// These are partitioned by findIDPartition.
	versions      *spill[sentTransfer, *sentTransfer]
	entries       *spill[includedTransfer, *includedTransfer]
	lookups       *spill[spilledLookup, *spilledLookup]
	secondaryUses *spill[secondaryUse, *secondaryUse]
	finalReceipts *spill[record.FinalReceipt, *record.FinalReceipt]
	notices       *spill[record.Notice, *record.Notice]
	// rejections has the insufficient_funds receipts, partitioned by height.
	rejections *spill[includedTransfer, *includedTransfer]
}

func newPartitions(config spillConfig, s *shard) (*partitions, error) {
	inputBytes, err := record.SumTransferStreamBytes(s.directory)
	if err != nil {
		return nil, err
	}
	prefix := fmt.Sprintf("shard%d-", s.Shard.Index)
	return &partitions{
		partitionCount: uint64(min(1+inputBytes/config.partitionBytes, maxPartitionCount)),
		seed:           maphash.MakeSeed(),
		transactions:   newSpill[transactionLine](config, prefix+"transactions"),
		answers:        newSpill[transactionAnswer](config, prefix+"answers"),
		atomicParts:    newSpill[atomicPart](config, prefix+"atomic-parts"),
		versions:       newSpill[sentTransfer](config, prefix+"versions"),
		entries:        newSpill[includedTransfer](config, prefix+"entries"),
		lookups:        newSpill[spilledLookup](config, prefix+"lookups"),
		secondaryUses:  newSpill[secondaryUse](config, prefix+"secondary-uses"),
		finalReceipts:  newSpill[record.FinalReceipt](config, prefix+"final-receipts"),
		notices:        newSpill[record.Notice](config, prefix+"notices"),
		rejections:     newSpill[includedTransfer](config, prefix+"rejections"),
	}, nil
}

func (p *partitions) findSequencePartition(sequence uint64) uint64 {
	return sequence % p.partitionCount
}

func (p *partitions) findIDPartition(key memberID) uint64 {
	return maphash.Comparable(p.seed, key) % p.partitionCount
}

func visitStream[T any](directory string, stream record.Stream[T], visit func(*T)) error {
	for value, err := range stream.Read(directory) {
		if err != nil {
			return err
		}
		visit(value)
	}
	return nil
}

// partitionLoad reads the generator's streams, and fills versions, lookups, finalReceipts, notices and rejections.
func (k *shardChecker) partitionLoad() error {
	var group errgroup.Group
	group.Go(k.partitionTransactions)
	group.Go(k.partitionAnswers)
	group.Go(k.partitionLookups)
	group.Go(func() error {
		return visitStream(k.shard.directory, record.FinalReceipts, func(receipt *record.FinalReceipt) {
			k.finalReceipts.addValue(k.findIDPartition(memberID{receipt.Member, receipt.ID}), receipt)
		})
	})
	group.Go(func() error {
		return visitStream(k.shard.directory, record.Notices, func(notice *record.Notice) {
			k.notices.addValue(k.findIDPartition(getMemberID(&notice.Transfer)), notice)
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return visitPartitions(k.partitionCount, k.joinAnswers)
}

func (k *shardChecker) partitionTransactions() error {
	var lineIndex uint64
	return visitStream(k.shard.directory, record.Transactions, func(line *record.Transaction) {
		transaction := sentTransaction{lineIndex, line.Sequence, line.Kind, line.Expiry, line.IsAtomic}
		k.transactions.addValue(k.findSequencePartition(line.Sequence), &transactionLine{transaction, line.Transfers})
		lineIndex++
	})
}

func (k *shardChecker) partitionAnswers() error {
	var answerIndex uint64
	retriedCount := 0
	err := visitStream(k.shard.directory, record.Requests, func(request *record.Request) {
		if request.Attempt == 1 {
			retriedCount += len(request.Answers)
		}
		for _, answer := range request.Answers {
			k.checkProvingBlocks(request, &answer)
			origin := answerOrigin{answerIndex, request.Node, request.Answered}
			k.answers.addValue(k.findSequencePartition(answer.Sequence), &transactionAnswer{origin, answer})
			answerIndex++
		}
	})
	k.exactlyOnce.addCount("retried_transaction_count", retriedCount)
	return err
}

func (k *shardChecker) partitionLookups() error {
	return visitStream(k.shard.directory, record.Lookups, func(lookup *record.Lookup) {
		if lookup.Error == "" {
			k.lookups.addValue(k.findIDPartition(memberID{lookup.Member, lookup.ID}), (*spilledLookup)(lookup))
		}
	})
}

// joinAnswers attaches the answers of one sequence partition to their transfers, and partitions those by ID.
func (k *shardChecker) joinAnswers(partition uint64) error {
	lines, err := k.transactions.takePartition(partition)
	if err != nil {
		return err
	}
	answers, err := k.answers.takePartition(partition)
	if err != nil {
		return err
	}
	byLine, bySequence := make([][]sentTransfer, len(lines)), make(map[uint64][]sentTransfer, len(lines))
	for lineIndex, line := range lines {
		versions := make([]sentTransfer, len(line.transfers))
		for index, transfer := range line.transfers {
			versions[index] = sentTransfer{Transfer: transfer, transaction: line.sentTransaction}
		}
		byLine[lineIndex], bySequence[line.sequence] = versions, versions
	}
	for _, answer := range answers {
		if err := attachAnswer(bySequence[answer.Sequence], answer); err != nil {
			return fmt.Errorf("%s: %w", k.shard.directory, err)
		}
	}
	for _, versions := range byLine {
		for index := range versions {
			version := &versions[index]
			k.versions.addValue(k.findIDPartition(getMemberID(&version.Transfer)), version)
			k.addRejections(version)
		}
	}
	return nil
}

// attachAnswer adds the receipts, expiries and refusals in answer to versions, the transfers of its transaction.
func attachAnswer(versions []sentTransfer, answer *transactionAnswer) error {
	if len(versions) == 0 {
		return fmt.Errorf("transaction %d has an answer, but no recorded transfers", answer.Sequence)
	}
	attachOutcome := func(index int, outcome record.Outcome) {
		versions[index].answers = append(versions[index].answers, transferAnswer{answer.answerOrigin, outcome})
	}
	if answer.Refusal != "" {
		attachOutcome(0, record.Outcome{Refusal: answer.Refusal})
	}
	for index, outcome := range answer.AllOutcomes() {
		if index >= len(versions) {
			return fmt.Errorf("transaction %d has more outcomes than its %d transfers", answer.Sequence, index)
		}
		if hasReceipt(&outcome) || outcome.Status == types.StatusExpired || outcome.Refusal != "" {
			attachOutcome(index, outcome)
		}
	}
	return nil
}

// addRejections omits all-or-nothing transactions, whose earlier transfers leave no entries.
func (k *shardChecker) addRejections(version *sentTransfer) {
	for index := range version.answers {
		outcome := &version.answers[index].outcome
		if hasReceipt(outcome) && getOutcomeCode(outcome) == codeInsufficientFunds && !version.transaction.isAtomic {
			at := position{outcome.Height, outcome.Index}
			k.rejections.addValue(at.height, &includedTransfer{Transfer: version.Transfer, at: at})
		}
	}
}
