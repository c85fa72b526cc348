"""scikit-learn's grid search, with its fits spread over the cluster by joblib."""

import joblib
from sklearn.datasets import load_digits
from sklearn.model_selection import GridSearchCV
from sklearn.svm import SVC

from upwell.util.joblib import register_ray

if __name__ == "__main__":
    register_ray()
    search = GridSearchCV(SVC(), {"C": [0.1, 1, 10], "gamma": [1e-4, 1e-3, 1e-2]}, cv=3)
    with joblib.parallel_backend("upwell"):
        search.fit(*load_digits(return_X_y=True))
    print(f"{search.best_score_:.1%} right with {search.best_params_}")
