import sys
from pathlib import Path

# As when check.py runs as a script.
sys.path.insert(0, str(Path(__file__).parent))
