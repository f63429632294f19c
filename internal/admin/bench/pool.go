package bench

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"

	"golang.org/x/sync/errgroup"
)

type workerProcess interface {
	// runStep returns soon after ctx ends.
	runStep(ctx context.Context, request *workerRequest, response *workerResponse) error
	// Close waits until the process has cleaned up.
	Close() error
}

// driverWorker exchanges requests and responses with RunWorker.
type driverWorker struct {
	command   *exec.Cmd
	input     io.Closer
	requests  *gob.Encoder
	responses *gob.Decoder
}

func (w driverWorker) runStep(ctx context.Context, request *workerRequest, response *workerResponse) error {
	defer context.AfterFunc(ctx, func() { _ = w.input.Close() })()
	if err := w.requests.Encode(request); err != nil {
		return err
	}
	err := w.responses.Decode(response)
	if err == nil && request.Options.hasPools() && !response.SupportsPools {
		return fmt.Errorf("--connections is %d, but %s has no connection pools; use a later build, or the extension", request.Options.ConnectionCount, w.command.Path)
	}
	return err
}

func (w driverWorker) Close() error {
	_ = w.input.Close() // Closing twice is harmless.
	return w.command.Wait()
}

func startWorker(command *exec.Cmd, options *Options) (workerProcess, error) {
	if options.ExtensionPath != "" {
		host, err := StartHost(command, options.ExtensionPath)
		return hostWorker{host}, err
	}
	input, output, err := startWithPipes(command)
	return driverWorker{command, input, gob.NewEncoder(input), gob.NewDecoder(output)}, err
}

func startWithPipes(command *exec.Cmd) (io.WriteCloser, io.Reader, error) {
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, nil, err
	}
	return input, bufio.NewReader(output), command.Start()
}

type workerPool []workerProcess

// callAll sends request to every worker and waits for the responses. The first error cancels all workers.
func (p workerPool) callAll(ctx context.Context, request workerRequest) ([]workerResponse, error) {
	responses := make([]workerResponse, len(p))
	group, groupContext := errgroup.WithContext(ctx)
	for index, process := range p {
		group.Go(func() error {
			ownRequest := request
			ownRequest.WorkerIndex = index
			if err := process.runStep(groupContext, &ownRequest, &responses[index]); err != nil {
				return fmt.Errorf("call worker %d: %w", index, err)
			}
			if responses[index].Error != "" {
				return errors.New(responses[index].Error)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return responses, nil
}

// stopWorkers waits until the workers have cleaned up.
func (p workerPool) stopWorkers() error {
	errs := make([]error, len(p))
	var group sync.WaitGroup
	for index, process := range p {
		group.Go(func() {
			if err := process.Close(); err != nil {
				errs[index] = fmt.Errorf("worker %d: %w", index, err)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}
