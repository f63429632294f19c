package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"

	"golang.org/x/sync/errgroup"
)

type workerProcess struct {
	command   *exec.Cmd
	input     io.Closer
	requests  *gob.Encoder
	responses *gob.Decoder
}

type workerPool []*workerProcess

func (p *workerPool) startWorker(command *exec.Cmd) error {
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start worker %d: %w", len(*p), err)
	}
	*p = append(*p, &workerProcess{command, input, gob.NewEncoder(input), gob.NewDecoder(output)})
	return nil
}

// callAll sends request to every worker and waits for the responses. The first error cancels all workers.
func (p *workerPool) callAll(ctx context.Context, request workerRequest) ([]workerResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(ctx, p.closeInputs)()
	responses := make([]workerResponse, len(*p))
	var group errgroup.Group
	for index, process := range *p {
		group.Go(func() error {
			err := process.sendRequest(request, index, &responses[index])
			if err != nil {
				cancel(err)
			}
			return err
		})
	}
	if group.Wait() != nil {
		return nil, context.Cause(ctx)
	}
	return responses, nil
}

func (w *workerProcess) sendRequest(request workerRequest, index int, response *workerResponse) error {
	request.WorkerIndex = index
	if err := w.requests.Encode(request); err != nil {
		return fmt.Errorf("write to worker %d: %w", index, err)
	}
	if err := w.responses.Decode(response); err != nil {
		return fmt.Errorf("read from worker %d: %w", index, err)
	}
	if response.Error != "" {
		return errors.New(response.Error)
	}
	return nil
}

func (p *workerPool) closeInputs() {
	for _, process := range *p {
		_ = process.input.Close() // Closing twice is harmless.
	}
}

// stopWorkers waits until the workers have cleaned up.
func (p *workerPool) stopWorkers() error {
	p.closeInputs()
	var errs []error
	for index, process := range *p {
		if err := process.command.Wait(); err != nil {
			errs = append(errs, fmt.Errorf("worker %d: %w", index, err))
		}
	}
	return errors.Join(errs...)
}
