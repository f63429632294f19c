package transport

import "golang.org/x/sys/unix"

// Reactor runs the asynchronous operations of the requests of one poller, which saves
// two goroutine handoffs for each. Only that poller's goroutine calls its methods.
type Reactor interface {
	// GetDescriptor returns a descriptor that is readable while Poll has work, or -1.
	GetDescriptor() int
	// Poll starts new operations, and sends the replies of finished ones. It reports whether any is still running.
	// The poller calls it after each wake-up, when it has handled the requests that were ready and sent their replies.
	Poll() (isRunning bool)
	// Close abandons the running operations.
	Close()
}

// ReactorOpener creates the Reactor of a poller.
type ReactorOpener interface {
	// OpenReactor takes a function that causes a call of Poll. It does not block, and any goroutine may call it, also after Close.
	OpenReactor(wakePoller func()) Reactor
}

// ReactorResponder is a Responder whose request may have a Reactor.
type ReactorResponder interface {
	// GetReactor returns the Reactor of the request's poller, which its first call opens. It returns nil unless the
	// request's traffic class HasReactor. It may be called only during Handler.HandleRequest.
	GetReactor(opener ReactorOpener) Reactor
}

// HasReactor reports whether the requests of c can use a Reactor. A server handles those only on the goroutine of their poller.
func (c TrafficClass) HasReactor() bool { return c == ClassRead || c == ClassBulk }

// GetReactor implements ReactorResponder.
func (c *serverCall) GetReactor(opener ReactorOpener) Reactor {
	if !c.connection.class.HasReactor() {
		return nil
	}
	return c.connection.poller.getReactor(opener)
}

// getReactor returns nil if the kernel has no memory to watch another descriptor.
func (p *poller) getReactor(opener ReactorOpener) Reactor {
	if p.reactor == nil {
		opened := opener.OpenReactor(p.epoll.interruptWait)
		if descriptor := opened.GetDescriptor(); descriptor >= 0 && p.epoll.changeEvents(descriptor, 0, unix.EPOLLIN) != nil {
			opened.Close()
			return nil
		}
		p.reactor = opened
	}
	return p.reactor
}

func (p *poller) pollReactor() {
	if p.reactor != nil {
		p.reactor.Poll()
	}
}

func (p *poller) closeReactor() {
	if p.reactor != nil {
		p.reactor.Close()
	}
}
