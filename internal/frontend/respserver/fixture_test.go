package respserver_test

const expectedReceipt = "[position 3:1042 rule ANY 2 CLUSTER degraded :1 reason monitor confirmed_by a1,a2 at_risk :0 leader a1 results [] replayed :0]"
