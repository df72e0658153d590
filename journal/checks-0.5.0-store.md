# A model-written check of the store and the memory budget
