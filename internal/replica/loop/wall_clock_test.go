package loop

import (
	"log/slog"
	"testing"
	"time"
)

// steppedEnv has only clocks.
type steppedEnv struct {
	Env
	wallTime time.Time
	elapsed  time.Duration
}

func (e *steppedEnv) Now() time.Time         { return e.wallTime }
func (e *steppedEnv) Elapsed() time.Duration { return e.elapsed }

func TestNowWithholdsOnlyLargeUnexplainedSteps(t *testing.T) {
	env, suspended := &steppedEnv{wallTime: time.Unix(1<<30, 0), elapsed: InitialClockSyncPeriod}, time.Duration(0)
	ctx := &Context{Env: env, Slot: time.Second, Logger: slog.New(slog.DiscardHandler), ReadSuspendedDuration: func() time.Duration { return suspended }}
	ctx.RecordBlockTime(ctx.Now())
	for _, event := range []struct {
		name                          string
		step, sleep, expectedWithheld time.Duration
	}{
		{"small step", maxClockStep, 0, 0},
		{"step back", -time.Hour, 0, 0},
		{"its correction", time.Hour, 0, 0},
		{"sleep", 8 * time.Hour, 8 * time.Hour, 0},
		{"large step", time.Hour, 0, time.Hour},
		{"sleep after it", time.Hour, time.Hour, time.Hour},
		{"its correction", -time.Hour, 0, 0},
	} {
		env.wallTime, env.elapsed, suspended = env.wallTime.Add(time.Minute+event.step), env.elapsed+time.Minute, suspended+event.sleep
		if withheld := env.wallTime.Sub(ctx.Now()); withheld != event.expectedWithheld || ctx.GetWithheldClockStep() != withheld {
			t.Fatalf("after the %s, Now withholds %v and reports %v, expected %v", event.name, withheld, ctx.GetWithheldClockStep(), event.expectedWithheld)
		}
	}
}
