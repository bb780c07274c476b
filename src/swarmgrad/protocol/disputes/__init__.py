"""Accusations, jury duty and the evidence behind them."""
