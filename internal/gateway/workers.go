package gateway

import (
	"context"
	"runtime"
	"sync"
)

// maxWorkerInputBytes keeps a large message, whose parsing takes many milliseconds, from delaying the small ones.
const maxWorkerInputBytes = 16 << 10

// workerPool runs the deep calls of requests. A request's own goroutine would grow its stack for them, and the
// collector would scan and shrink that stack during the wait for a block.
type workerPool struct {
	jobs chan *workerJob
	// stopped is closed when the workers end.
	stopped <-chan struct{}
}

type workerJob struct {
	run func()
	// panicValue is set before done is closed.
	panicValue any
	done       chan struct{}
}

func newWorkerPool(ctx context.Context) *workerPool {
	return &workerPool{jobs: make(chan *workerJob), stopped: ctx.Done()}
}

func (p *workerPool) startWorkers(group *sync.WaitGroup) {
	for range 2 * runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for {
				select {
				case job := <-p.jobs:
					job.execute()
				case <-p.stopped:
					return
				}
			}
		})
	}
}

func (j *workerJob) execute() {
	defer close(j.done)
	defer func() { j.panicValue = recover() }()
	j.run()
}

// runJob returns once run has returned. As without a worker, a panic ends only the caller's request.
func (p *workerPool) runJob(inputBytes int, run func()) {
	if inputBytes > maxWorkerInputBytes {
		run()
		return
	}
	job := &workerJob{run: run, done: make(chan struct{})}
	select {
	case p.jobs <- job:
	case <-p.stopped:
		job.execute()
	}
	if <-job.done; job.panicValue != nil {
		panic(job.panicValue)
	}
}
