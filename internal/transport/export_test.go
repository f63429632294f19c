package transport

import "time"

// SetCallTimeout replaces CallTimeout. It must be called before the first request.
func (c *Client) SetCallTimeout(timeout time.Duration) { c.callTimeout = timeout }
