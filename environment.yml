# The tools that bin/test needs besides a JDK: outside clients, formatters, linters and the type checker.
channels:
  - conda-forge
dependencies:
  - python=3.13
  - asyncpg
  - biome=2.4
  - hatchling
  - minio-server
  - mypy
  - pandas
  - polars
  - psycopg
  - pyarrow
  - pyiceberg=0.11
  - pytest
  - pytest-xdist
  - ruff
  - selenium
  - shellcheck
  - sqlalchemy
  - urllib3
