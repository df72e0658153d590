// Package alarm wakes one goroutine after a delay, punctually and with one thread switch.
//
// A Go timer does neither on Linux. An idle runtime sleeps in epoll_wait, whose timeout is in milliseconds; setting
// an earlier timer wakes that thread, and the timer's expiry wakes a second one. An Alarm is a timer descriptor in the
// runtime's epoll set instead, so the thread that sees it expire runs the goroutine. See journal/thread-wakeups.md.
package alarm
