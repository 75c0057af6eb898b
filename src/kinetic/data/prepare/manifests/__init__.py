"""Readers that turn the manifests of speech toolkits and corpora into clips."""
