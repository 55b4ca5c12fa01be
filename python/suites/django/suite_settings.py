"""Settings for Django's own tests. `scripts/test-frameworks` starts them."""

import os

DATABASES = {
    alias: {"ENGINE": "suite_backend", "NAME": f"django-{os.getpid()}-{alias}"}
    for alias in ("default", "other")
}
SECRET_KEY = "django_tests_secret_key"
PASSWORD_HASHERS = ["django.contrib.auth.hashers.MD5PasswordHasher"]
DEFAULT_AUTO_FIELD = "django.db.models.AutoField"
USE_TZ = False
