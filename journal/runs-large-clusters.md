# Runs: large clusters, at release 0.3.0
