package loop

import "time"

// Trigger runs a callback as an event of its own, once for any number of requests.
// The callback is therefore never re-entered, whoever asks for it.
type Trigger struct {
	env      Env
	callback func()
	isQueued bool
	// alarmAt is the elapsed time of the pending deadline, or zero.
	alarmAt time.Duration
}

// NewTrigger returns a trigger for callback.
func NewTrigger(env Env, callback func()) *Trigger { return &Trigger{env: env, callback: callback} }

// RunSoon runs the callback after the events that are queued now.
func (t *Trigger) RunSoon() {
	if t.isQueued {
		return
	}
	t.isQueued = true
	t.env.After(0, func() {
		t.isQueued = false
		t.callback()
	})
}

// RunBy runs the callback at the elapsed time deadline or earlier.
func (t *Trigger) RunBy(deadline time.Duration) {
	if t.alarmAt == 0 || deadline < t.alarmAt {
		t.RunAt(deadline)
	}
}

// Cancel removes the pending deadline. It does not affect RunSoon.
func (t *Trigger) Cancel() { t.alarmAt = 0 }

// RunAt replaces the pending deadline, also with a later one.
func (t *Trigger) RunAt(deadline time.Duration) {
	t.alarmAt = deadline
	t.env.After(deadline-t.env.Elapsed(), func() {
		if t.alarmAt == deadline {
			t.alarmAt = 0
			t.callback()
		}
	})
}
