package parallel

// ForChunks is CheckChunks for work that cannot fail.
func ForChunks[T any](elements []T, chunkSize int, process func(chunk []T)) {
	_ = CheckChunks(elements, chunkSize, func(chunk []T) error { process(chunk); return nil })
}

// Run returns once all tasks have. It starts no goroutine unless isLarge.
func Run(isLarge bool, tasks ...func()) {
	chunkSize := len(tasks)
	if isLarge {
		chunkSize = 1
	}
	ForChunks(tasks, chunkSize, func(chunk []func()) {
		for _, task := range chunk {
			task()
		}
	})
}
