//go:build !linux

package batchthread

func lengthenTimeSlice() {}
