package successor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"marlowe.example/marrow/types"
)

// repaymentLine is one line of the RepaymentsFile.
type repaymentLine struct {
	types.Transfer
	// AtomicCount, unless zero, is the number of consecutive lines that settle all together or not at all.
	AtomicCount int `json:",omitzero"`
	// OwnerKeys has the parties that only discarded blocks have admitted. On the successor, another member can get such a name.
	OwnerKeys OwnerKeys `json:",omitzero"`
}

// OwnerKeys has, by member name, the owner keys that a member had on its branch.
type OwnerKeys map[string][]types.PublicKey

func (b *Branches) newRepaymentLine(transfer types.Transfer, branch *branch) repaymentLine {
	// The payment has settled, so its repayment needs no answer and has no deadline.
	transfer.Kind, transfer.Terms = 0, types.Terms{}
	line := repaymentLine{Transfer: transfer}
	for _, name := range []string{transfer.From.Member, transfer.To.Member} {
		if b.exported.FindMember(name) == nil {
			if line.OwnerKeys == nil {
				line.OwnerKeys = OwnerKeys{}
			}
			line.OwnerKeys[name] = branch.ownerKeys[name]
		}
	}
	return line
}

func (l *repaymentLine) computeDigest() types.IDDigest { return types.NewIDDigest(l.From.Member, l.ID) }

// listRepayable returns the repayable single transfers and all-or-nothing transactions of each branch, in order.
func (b *Branches) listRepayable(ctx context.Context) (map[*branch][][]repaymentLine, error) {
	queues := map[*branch][][]repaymentLine{}
	return queues, b.visitTransactions(ctx, func(transaction *laterTransaction) error {
		if transaction.IsOperation || !b.isAuthorized(transaction) {
			return nil
		}
		var lines []repaymentLine
		transfers := transaction.DecodeTransfers()
		for index, item := range transaction.Items() {
			if item.Kind == types.ItemSecondaryID {
				continue
			}
			if item.Kind.MovesMoney(transaction.outcomes[index]) && b.outcomes[item.Digest()].isRepayable() {
				lines = append(lines, b.newRepaymentLine(transfers[0], transaction.branch))
			}
			transfers = transfers[1:]
		}
		chunkSize := 1
		if transaction.IsAtomic {
			chunkSize = max(1, len(lines))
		}
		queues[transaction.branch] = slices.AppendSeq(queues[transaction.branch], slices.Chunk(lines, chunkSize))
		return nil
	})
}

// mergeRepayments sets repayments. Before it takes a transfer of several branches, it takes from each
// branch those that precede the next such transfer, which may need the same funds first.
func (b *Branches) mergeRepayments(queues map[*branch][][]repaymentLine) {
	for {
		for _, branch := range b.branches {
			queues[branch] = b.takeRepayments(queues[branch], branch.bit)
		}
		index := slices.IndexFunc(b.branches, func(branch *branch) bool { return len(queues[branch]) > 0 })
		if index < 0 {
			return
		}
		b.takeRepayments(queues[b.branches[index]][:1], ^branchSet(0))
	}
}

// takeRepayments appends the new lines of queue to repayments, and returns the rest
// from the first transaction with a line that a branch outside allowedBranches has settled.
func (b *Branches) takeRepayments(queue [][]repaymentLine, allowedBranches branchSet) [][]repaymentLine {
	for ; len(queue) > 0; queue = queue[1:] {
		var lines []repaymentLine
		for _, line := range queue[0] {
			switch merged := b.outcomes[line.computeDigest()]; {
			case merged.isWritten:
			case merged.settledOn&^allowedBranches != 0:
				return queue
			default:
				lines = append(lines, line)
			}
		}
		for _, line := range lines {
			b.outcomes.updateOutcome(line.computeDigest(), func(merged *laterOutcome) { merged.isWritten = true })
		}
		if queue[0] = nil; len(lines) > 0 {
			b.repayments = append(b.repayments, lines)
		}
	}
	return nil
}

// writeRepayments writes each discarded transfer once, in the order of its branch, unless the successor
// has it or it is a conflict. It must be called only once.
func (b *Branches) writeRepayments(ctx context.Context, output io.Writer) (transferCount uint64, _ error) {
	queues, err := b.listRepayable(ctx)
	if err != nil {
		return 0, err
	}
	b.mergeRepayments(queues)
	encoder := json.NewEncoder(output)
	for _, lines := range b.repayments {
		for _, line := range lines {
			if transferCount++; len(lines) > 1 {
				line.AtomicCount = len(lines)
			}
			if err := encoder.Encode(line); err != nil {
				return 0, err
			}
		}
	}
	return transferCount, nil
}

// ReadRepayments calls visit, in order, with each single transfer and each all-or-nothing transaction of
// the RepaymentsFile at path. It adds the OwnerKeys of each line to ownerKeys.
func ReadRepayments(path string, ownerKeys OwnerKeys, visit func([]types.Transfer)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var first repaymentLine
	var transfers []types.Transfer
	for decoder, lineNumber := json.NewDecoder(file), 1; ; lineNumber++ {
		var line repaymentLine
		err := decoder.Decode(&line)
		isEnd := errors.Is(err, io.EOF)
		if err = cmp.Or(err, line.Validate()); err != nil && !isEnd {
			return fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		switch {
		case len(transfers) > 0 && (line.AtomicCount != first.AtomicCount || line.From.Member != first.From.Member):
			return fmt.Errorf("%s, line %d: the all-or-nothing transaction has %d transfers, expected %d",
				path, lineNumber-len(transfers), len(transfers), first.AtomicCount)
		case isEnd:
			return nil
		case len(transfers) == 0:
			first = line
		}
		maps.Copy(ownerKeys, line.OwnerKeys)
		if transfers = append(transfers, line.Transfer); len(transfers) >= first.AtomicCount {
			visit(transfers)
			transfers = nil
		}
	}
}
