package eventloop

// Job is a request that may block.
type Job interface{ Run() }

// worker is a goroutine that outlives its job, so that the next one finds a grown stack.
type worker struct {
	signal chan struct{}
	job    Job
}

// StartJob runs job on a goroutine of its own. With stopsLoop, the loop stops for it unless it has other work. The job can then
// keep its thread for long, at the price of a slower reaction to the next event.
func (l *Loop) StartJob(job Job, stopsLoop bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var w *worker
	if last := len(l.idleWorkers) - 1; last >= 0 {
		w, l.idleWorkers = l.idleWorkers[last], l.idleWorkers[:last]
	} else {
		w = &worker{signal: make(chan struct{}, 1)}
		go l.runWorker(w)
	}
	w.job = job
	l.addTaskLocked(task{w.signal, stopsLoop})
}

func (l *Loop) runWorker(w *worker) {
	for range w.signal {
		w.job.Run()
		l.mutex.Lock()
		w.job, l.idleWorkers = nil, append(l.idleWorkers, w)
		l.mutex.Unlock()
	}
}
