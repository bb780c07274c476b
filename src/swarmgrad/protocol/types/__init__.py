"""What is fixed, stored, signed and sent."""
