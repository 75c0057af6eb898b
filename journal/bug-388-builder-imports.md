# Bug 388: the imports of a dynamically imported builder were not compared

- **Found by** an independent, model-run check of the fix of bug 380.
- **Symptom.** A module built its layers in a function, with a slope from another module. A machine with another slope joined, and
  the model had an accuracy of 0.
- **Cause and fix.** Imports were followed only from modules with a layer class. They are now followed from every executed module
  with a layer.
- **Failed attempt.** Following them before the strict comparison was chosen also compared their paths, as in bug 346.
- **Test.** `test_imports_of_a_dynamically_imported_layer_are_compared`.
- **Cost.** More modules must match, as with a static import.
