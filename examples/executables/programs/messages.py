"""Stands for the script of an interpreter, whose errors name TLS12 or TLS13."""
