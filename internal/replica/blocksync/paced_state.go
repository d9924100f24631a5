package blocksync

import (
	"io"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

const (
	// SnapshotStepsPerSlot is how many calls of Dependencies.Yield may take one slot.
	SnapshotStepsPerSlot = 96
	minStepBytes         = 256 << 10
)

// pacedState calls yield before each stepBytes of state.
type pacedState struct {
	state     io.WriterTo
	yield     func()
	stepBytes int
	output    io.Writer
	// remainingBytes are left of the current step.
	remainingBytes int
}

func (s *Syncer) newPacedState(state io.WriterTo, stepBytes int) *pacedState {
	yield := func() {
		if !s.isSnapshotAwaited.Load() {
			s.yield()
		}
	}
	return &pacedState{state: state, yield: yield, stepBytes: max(stepBytes, minStepBytes)}
}

func (p *pacedState) WriteTo(output io.Writer) (int64, error) {
	p.output = output
	return p.state.WriteTo(p)
}

// BeginSection implements ledger.SectionWriter.
func (p *pacedState) BeginSection(hash types.Hash, sizeBytes int) (isStored bool, _ error) {
	sections, hasSections := p.output.(ledger.SectionWriter)
	assert.That(hasSections, "output of type %T is no ledger.SectionWriter", p.output)
	return sections.BeginSection(hash, sizeBytes)
}

func (p *pacedState) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		if p.remainingBytes == 0 {
			p.yield()
			p.remainingBytes = p.stepBytes
		}
		var count int
		count, err = p.output.Write(data[writtenBytes:min(writtenBytes+p.remainingBytes, len(data))])
		writtenBytes, p.remainingBytes = writtenBytes+count, p.remainingBytes-count
	}
	return writtenBytes, err
}
