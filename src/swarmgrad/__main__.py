import sys

from swarmgrad.cli.main import main

sys.exit(main())
