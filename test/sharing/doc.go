// Package sharing tests share=host and reacquire=1 with real processes.
package sharing
