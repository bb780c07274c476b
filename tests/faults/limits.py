"""Limits that the product should meet and does not. See journal/bugs/slower-to-react.md."""

import pytest


def missed(*values, error=AssertionError):
    """A case with the strict limit. The same test has a case with a limit that holds."""
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, raises=error, reason="too slow"))
