package transport

import "time"

// SetCallTimeout replaces CallTimeout. It must be called before the first request.
func (c *Client) SetCallTimeout(timeout time.Duration) { c.callTimeout = timeout }

// GetMaxActiveRequests returns a server's limit of unanswered requests per connection.
func GetMaxActiveRequests(lane Lane) int { return int(getLaneLimits(lane).maxActiveRequests) }
