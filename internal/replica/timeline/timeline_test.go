package timeline

import (
	"reflect"
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

// startRecorder returns a recorder in view 2, whose next block is due at the time 100.
func startRecorder() *Recorder {
	r := new(Recorder)
	r.FinishBlock(1, 0)
	r.FinishBlock(2, 0)
	r.SetPhase(5, 1, 0, PhaseCommit)
	r.FinishBlock(10, 90)
	r.SetPhase(10, 2, 7, PhaseProposal)
	return r
}

func TestEachInstantAfterTheDueTimeBelongsToOnePhase(t *testing.T) {
	r := startRecorder()
	r.BeginDiskWait(90)
	r.EndDiskWait(102)
	r.SetPhase(150, 3, 8, PhaseProposal)
	r.SetPhase(160, 3, 8, PhaseData)
	r.FinishData(165, 2)
	r.FinishData(180, 3)
	r.SetPhase(210, 3, 8, PhaseApprovals)
	r.BeginDiskWait(210)
	r.BeginDiskWait(211)
	r.EndDiskWait(212)
	r.EndDiskWait(214)
	r.FinishBlock(220, 80)
	r.SetPhase(220, 4, 9, PhaseProposal)
	expected := []Block{{FailedLeaders: types.NewBitmap(7), Durations: Durations{
		PhaseFailedViews: 48, PhaseProposal: 10, PhaseData: 20, PhaseExecution: 30, PhaseApprovals: 6, PhaseDisk: 6,
	}}}
	if blocks := r.ListBlocks(350, 50); !reflect.DeepEqual(blocks, expected) {
		t.Errorf("blocks are %v, expected %v", blocks, expected)
	}
	expected = append(expected, Block{Durations: Durations{PhaseProposal: 51}})
	if blocks := r.ListBlocks(351, 50); !reflect.DeepEqual(blocks, expected) {
		t.Errorf("blocks during a stall are %v, expected %v", blocks, expected)
	}
}

func TestWindowIsBoundedAndTotalsAreNot(t *testing.T) {
	r := startRecorder()
	for offset := range time.Duration(100) {
		r.FinishBlock(101+offset, 0)
	}
	if count := len(r.ListBlocks(200, 0)); count != windowBlockCount || r.BlockCount != 100 || r.Totals.Sum() != 100 {
		t.Errorf("the window has %d blocks, and the totals of %d blocks are %v", count, r.BlockCount, r.Totals)
	}
}

func TestOneSlowAnswerInALongStallIsNotLateness(t *testing.T) {
	r := startRecorder()
	r.SampleLateValidators(types.NewBitmap(1))
	for range 4 {
		r.SampleLateValidators(types.NewBitmap(2))
	}
	r.FinishBlock(200, 0)
	// The chain's subscribers run after FinishBlock.
	r.AddLateValidators(types.NewBitmap(5))
	blocks := r.ListBlocks(300, 0)
	if !reflect.DeepEqual(blocks[0].LateValidators, types.NewBitmap(2, 5)) || blocks[1].LateValidators.Count() != 0 {
		t.Errorf("blocks are %v, expected the late validators 2 and 5 in the first only", blocks)
	}
}
