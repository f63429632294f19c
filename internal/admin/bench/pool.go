package bench

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"

	"golang.org/x/sync/errgroup"
)

type workerProtocol interface {
	exchangeMessages(*workerRequest, *workerResponse) error
}

// gobProtocol exchanges requests and responses with RunWorker.
type gobProtocol struct {
	requests  *gob.Encoder
	responses *gob.Decoder
}

func (p gobProtocol) exchangeMessages(request *workerRequest, response *workerResponse) error {
	if err := p.requests.Encode(request); err != nil {
		return err
	}
	return p.responses.Decode(response)
}

type workerProcess struct {
	index    int
	command  *exec.Cmd
	input    io.Closer
	protocol workerProtocol
}

type workerPool []*workerProcess

func (p *workerPool) startWorker(command *exec.Cmd, options *Options, index int) error {
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	var protocol workerProtocol = gobProtocol{gob.NewEncoder(input), gob.NewDecoder(output)}
	if options.ExtensionPath != "" {
		protocol, command.Args = hostProtocol{input, bufio.NewReader(output)}, append(command.Args, listHostArguments(options, index)...)
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start worker %d: %w", index, err)
	}
	*p = append(*p, &workerProcess{index, command, input, protocol})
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
			err := process.sendRequest(request, &responses[index])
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

func (w *workerProcess) sendRequest(request workerRequest, response *workerResponse) error {
	request.WorkerIndex = w.index
	if err := w.protocol.exchangeMessages(&request, response); err != nil {
		return fmt.Errorf("call worker %d: %w", w.index, err)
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
