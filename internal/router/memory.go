package router

import "cmp"

const (
	// The budgets have their full size from fullSizeBytes of Options.MemoryBytes on. minBudgetBytes admits the largest request.
	fullSizeBytes, minBudgetBytes = 1 << 30, 32 << 20
	// The clients' connections get one part in connectionMemoryDivisor of Options.MemoryBytes.
	connectionMemoryDivisor = 4
)

// scaleBudget returns the bound of a budget that has fullBytes, which is at least minBudgetBytes, at fullSizeBytes.
func (o *Options) scaleBudget(fullBytes int64) int {
	return int(max(fullBytes*min(cmp.Or(o.MemoryBytes, fullSizeBytes), fullSizeBytes)/fullSizeBytes, minBudgetBytes))
}
